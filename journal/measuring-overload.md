# Measuring overload

**Problem.** The benchmark could not show a collapse. It had no rate of starts or ends, and no time to recover. Worse, its generator slowed down with the cluster in three ways, each of which flatters a cluster that is behind:

| Where | What it hid |
|---|---|
| A slot awaited one submission's answer before it drew the next. | In a stall of several lifetimes, each slot offered one start. The rest came later, as a burst that the workload does not have. |
| A slot stopped at the run's end, even if it was behind. | Starts that had fallen due were never offered, and had no wait. These were the worst waits of the run. |
| One goroutine posted to all eight sessions, and `Post` blocks at 64 MiB. | One full session held up the other seven's messages. |

A churn was also timed from when its slot got round to it, and was lost if one was already pending.

**Decision.** What is due depends only on the run's clock. Each submission has a goroutine of its own. A finish waits only for its own job's acceptance. A message to a full session waits in a queue without its payload, 24 bytes each, and the same goroutine goes on to the others.

Memory must still be bounded, so 32,768 submissions are open at most, as before. A job whose life ends while it waits for a turn is dropped, and counts as an endless wait. A request that has been sent is never dropped: it may have been accepted, and the checks must know every job.

## Options

| Option | Verdict |
|---|---|
| Keep one submission a slot, and count the skipped ones as endless | Simpler, but `start-storm` would never have over 8,000 open, so an overload of starts would limit itself. |
| Never drop | At three times capacity for 30 s, some 300,000 starts would still be waiting when the overload "ends". The time to recover would then measure the generator's backlog. |
| A goroutine for each session | It adds a wake-up to every client message's measured wait, so figures would not compare with earlier ones. |
| New kinds of event in the file | The format is published, with a second validator. Flags add the same events to any file, and leave the files as they are. |
| Overload by `--scale` alone | It never ends, so it cannot show a recovery. It also adds devices and live jobs, which is another load. |

## The measures

- **Finished work** is counted when it finishes. `messages_per_s` divides all messages by the time until the last reply, so a collapse and a later sprint average out. `finished_messages_per_s` weighs each sampled input, one in 64, by its messages. On `small.json` at half scale, that is about 300 samples in 15 s, and was 8% below the exact count in one run. At full load it has 950 samples a second.
- **Recovery** ends with the *last* slow second before the next disturbance, and not with the first quick one. A collapse has quick seconds. Waits belong to the second in which they fell due, so a backlog's own inputs do not count against the recovery, but those that queue behind it do.
- **Refusals and repeats** come from the client's own counts, which `Client.Stats` now gives anyone. Counting at the nodes would miss repeats that never arrive.
- **The hog** uses the generated API without the client's hedging, back-off or batches. It ignores the time to retry. Each of its requests of messages is a session of its own, as one that it gives up would leave a gap in a longer one, and the cluster could then refuse the rest cheaply. It fails the run if the repeats of one submission get two jobs.

## Limits

- A client message goes to its slot's latest accepted job. While a replacement waits, that job is finishing, and rejects it. So a slow start shows in the submit wait, and not in the route's.
- A message that is held up until its job has ended is rejected, and has no wait. The second reader pointed out that a long backlog makes more of these, so read `rejected_inputs` beside an overloaded run's p99.
- A submit wait used to end only when the old job's finish was answered too. It now ends at the acceptance, as the format says, so compare builds with the same generator.
- Devices still draw their results lazily. An agent that pushes back delays them, and their waits count from the due time.
- The generator shares the machine. `generator_lag_ms` says when it was starved: 3 to 4 ms in calm runs, and 137 ms at a load average of 250.

# Lists of circuits

## The problem

A list of 2,000 small circuits held a device for 20 s to run 0.4 s of shots. Its commands' times showed one in flight, since [a second could overtake the first](bugs/a-split-command-was-overtaken.md).
A vendor's backend got each circuit and row as a job of its own, 64 of them for one corrected value.

## Sending ahead

| Option | Why not, or why |
|---|---|
| A sweep whose rows carry different circuits | It needs no new rule. But a circuit would no longer be a command, for `commands`, `why`, a provider's ids and evidence. |
| Send ahead only if the client says that order does not matter | Sessions promise order, and a raw session's lists would stay slow. |
| **A command may say that it `follows`, and the device then passes over it if the one before failed** | The session tries the failed one again, and sends the rest again behind it. Those have not run. |

Only the last was built. It is part of semantics 6. A session learns from its first outcome whether its language has it, so its first command goes alone. An earlier release's agent refuses the key before
it runs anything, and the session then sends singly.

**How many.** Two, and two more for each outcome of the last 30 ms. That needs no estimate of a circuit's length: a slow device has one command waiting, a quick one some hundreds, and a failure starts again from two.
The bound matters because a dead agent leaves every command that it may have begun unknown, and none of those is sent again. A flight also stays within the rest of the window at the pace so far, and within what the mailbox holds.
Only a piece that is its whole command is followed, since a success of any other leads to more pieces.

**The agent** polled its driver each millisecond, and an idle Go program's timers are up to another late. That was ten times a small circuit. A command's end now wakes the agent, and a short command sleeps its last 2 ms in a system call.
My first version of that looped until the clock had passed, and never ended under a fake clock. The second let a row end up to 2 ms before its shots' time, which a test of bookings caught.

## Writing a circuit

Qiskit's exporter builds a tree for each instruction, and compares each angle with 512 fractions. Its text cannot change, since scripts' records have its hash. So the exporter still writes the declarations and definitions, once for each shape of
registers and for each gate, and `plain.py` adds the instructions. Tests compare the two on every standard gate, and on angles near each fraction. Defining a gate moves the counter by which Qiskit names circuits, so a cache would have
made a resumed script's names differ. The counter is put back, and a script of the earlier edition keeps the exporter for such circuits.

## A vendor's jobs

| Question | Answer | Rejected |
|---|---|---|
| Who forms a job? | The kit, from the rest of a sweep and the commands that wait, once none has come for 10 ms | The session: it would need a new kind of command. |
| How does a session know how many to send? | An outcome's key says. | The device's description: a script would have to record one more call, and raw sessions never ask. |
| What keeps each circuit to one run? | The agent notes the waiting commands as begun before the job starts. One task then answers them all, and each outcome says whether the next command was in its job. Only the device's own shorter list gives a command back. | Reading ahead without telling the agent: a stop or a crash would have called them never begun. Starting each in its turn, to fetch its result: [turns end with the window](bugs/a-lists-results-were-thrown-away.md). |
| May commands that `follow` share a job? | Only if they say `joins`, as a session's do. | Always: [they ran after a failure](bugs/a-verdict-on-the-last-command-was-lost.md). Never: sessions would lose their lists. Sessions that do not follow: a command would overtake one that is split. |
| How large is a job? | What the same part's last job shows to fit four fifths of the window's rest. Two jobs of different sizes show which share of the time is fixed, and that is trusted up to four times the size. After a single circuit, two are tried. With nothing seen, 12. After a cut, a quarter. | Always `max_circuits`: slow circuits without durations would never finish. [One pace for the device](bugs/another-jobs-pace-wasted-every-turn.md). Time in proportion alone: a queue of half a window would never get a list. |

A circuit that cannot be prepared ends the job before it, and fails in its own turn. So does one that the backend [might refuse](bugs/one-bad-circuit-failed-its-list.md). If a job fails, all its circuits do. A backend whose `max_circuits` is `None` still gets single circuits, as
it may take no list.

## Measured

`python/bench/lists.py` on a default local cluster, on a 32-core AMD EPYC virtual machine whose host was busy, three runs of each commit in turn. Each circuit has 100 shots. Aer has all cores and no noise, and the simulated device has noise and one core.
Times before are ten times those of a tenth of the list. The changes were not timed apart.

| Seconds | Before | Plain client | `reprise run` | Runner | Aer |
|---|---|---|---|---|---|
| 10,000 of 4 qubits | 41 to 45 | 7.3 to 13.6 | 8.8 to 10.5 | 9.2 to 11.3 | 10.0 to 27.7 |
| 3,000 random ones of 2 to 6 qubits | 16 to 18 | 5.3 to 6.4 | | | 2.4 to 3.0 |
| 300 of 1,400 gates | 18 to 28 | 5.6 to 6.8 | 6.4 to 7.7 | | 6.9 to 10.3 |
| 200 of 14 qubits | 5.8 to 8.0 | 3.5 to 6.5 | | | 1.5 to 5.7 |
| 2,000 pubs of a Sampler | 12 to 14 | 2.5, once | 2.4 to 3.9 | | 2.5, once |
| Added to a round of `backend.run`, in ms | 9.8 to 11.0 | 5.0, once | 5.3 to 7.8 | 4.8 to 7.3 | |
| Added to a round of a Sampler, in ms | 8.6 to 13.4 | 7.9, once | 8.0 to 11.0 | 7.3 to 11.8 | |

Two changes came after that table:

- Definitions were at first cached with the registers, by the order of their gates, so nearly every random circuit missed. Cached apart, one takes 0.16 ms to export.
- A primitive exports its template in each round. The quick writer now takes its slots, and a Sampler's round makes 3,400 calls of functions in place of 7,400.

Then, with a plain client and an idle host, three runs in turn:

| Seconds | Without those two | With them | Aer |
|---|---|---|---|
| 10,000 of 4 qubits | | 8.2 to 8.6 | 10.6 to 12.0 |
| 3,000 random ones | 5.4 to 6.0 | 2.6 to 2.7 | 2.8 to 2.9 |
| 200 of 14 qubits | | 3.2 to 3.8 | 1.5 to 1.9 |
| Added to a round of `backend.run`, in ms | 4.6 to 4.8 | 4.6 to 5.1 | |
| Added to a round of a Sampler, in ms | 7.6 to 8.2 | 6.2 to 6.7 | |

The aims were 1.5 times Aer's time, and 5 ms a round. Wide circuits missed the first, and a Sampler's loop still misses the second.

## Wide circuits

The simulator made one pass over the state for each of a circuit's 110 gates. With the default noise, 3.4 of 100 shots have a gate's error, and each of those is simulated anew, which Aer without noise is spared. So a circuit cost some 480 passes.

Now gates without controls wait as one matrix for each qubit, no pass visits the amplitudes of qubits that nothing has touched, and flips and phases have shorter sums. An error is one more gate that waits. These were not timed apart.
Three runs of each in turn, on three cores of a machine at a load of 50 to 90, which Aer had too:

| | Before | After | Aer |
|---|---|---|---|
| `lists.py wide`, 200 of 14 qubits, s | 9.1, 8.7, 7.2 | 3.3, 3.3, 3.0 | 3.9 to 4.6 |
| `BenchmarkLayers`, 14 qubits with `cx`, ms | 29, 26, 34 | 14, 9, 10 | |
| The same with `crx` | 29, 27, 29 | 15, 10, 11 | |
| The same with 4 qubits, µs | 34, 33, 46 | 36, 33, 34 | |
| `BenchmarkSample`, a chain on 16 qubits, ms | 57, 57, 71 | 9.8, 8.5, 9.5 | |

Against Aer on 32 idle cores it was not measured again. Starting a faulty shot from a saved state, in place of the beginning, should halve the rest, and was not built.

## A Sampler's round

On that busy machine, the median processor time of the calling thread was 1.7 ms for a round of `backend.run`, and 3.7 for a Sampler's. Of the difference, 0.6 ms builds the template, 0.3 reads and checks the values, 0.3 encodes and sends the larger request, 0.2 makes the result, and 0.15 is Qiskit's `coerce`.
A cache of templates and their texts would save at most 1 ms there, or about 0.6 on an idle machine, and so would still miss the aim. It would need an exact test that a circuit is unchanged, whose mistakes would be wrong answers. It was not built.

## Limits

- The device waits for a round trip after a session's first command, after a failure, between two batches, and between two of a vendor's jobs.
- If an outcome or a shot finds the session's mailbox full, the device has not failed, so the next commands run before that one's second try.
- An agent that is built on no kit, and ignores `follows`, lets commands overtake a failed one.
- A vendor's job has at most 256 commands, or any number of rows up to `max_circuits`. Its circuits run again in a later window if a revocation cancels it.

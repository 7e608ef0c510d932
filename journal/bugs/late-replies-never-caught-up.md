# Late replies never caught up

**How it showed.** Over a thousand short jobs started each second, and researchers wrote to jobs that others had shared with them. After a data lane's leader was cut off for under 3 s, waits grew for as long as the load lasted. Nothing was lost.

**Found by.** An independent run of the benchmark.

**Cause.** A gateway trusted what it knew of a shared job only while the job ran. After its end, it asked the grid again for each reply, one after another, and for each request with a message to it.
So once replies were later than their jobs' ends, a stream passed under a hundred a second, and every further reply came later still. Its client heard nothing meanwhile, and began again at the next node. On scarce cores it took no fault.

**Fix.** Messages and replies go by the feed for ended jobs too. One is looked up only if the feed has since named it or its array as amended, or had a gap. Ended jobs are remembered for as long as their replies, up to 131,072.
The look-ups that remain are made once for each job of a response, and side by side.

**Tests.** `late_replies_test.go` in `internal/api/gateway`, and

    reprise bench workloads/other/late-replies.json --journals 5 --replicas 5 --lanes 2 --node-faults --strike-lane 1

These are single runs on eight cores of a busy machine. Before the fix, that one had not ended 30 s after its load; at `--scale 0.6` it was calm, even with the fault. Afterwards no route took over 1.2 s.
With three times the messages, waits of up to 111 s, which began before the fault, fell to 3.2 s, and were back to their usual length 6 s after it.

**Still open.** In a later run, while heavy other work shared four of the cores, the p99 rose to 18 s after the fault, and was 6 s when the load ended. That was not traced, so there may be a second cause. It [did not come again](../replacing-jobs-in-a-failover.md#wrong-guesses) on six cores, or on three.
We then ran it on five cores beside busy loops, one run each. The waits shrank after the fault every time, so there was nothing to trace.

| Busy loops | Worst second's p99 after the fault, s | Five seconds later |
|---|---|---|
| 0 | 0.44 | 0.05 |
| 2 | 0.65 | 0.08 |
| 4, which left too little for the load | 2.4 | 0.59 |

With two loops, 00ee13eb's run ended in an error, as a submission was refused for two minutes. So the cause may have been in its admission, which has changed since. That is a guess.

**Cost and limits.** An ended job's unsharing stops its replies when the feed tells of it, as for a running job, and not at once. Other reads still ask the grid. A gateway keeps up to two minutes of ended jobs, at about 300 bytes each.

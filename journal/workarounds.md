# Open problems that delay work, and what helps

The README's [known issues](../README.md#known-issues) name these in short. Each link leads to the cause and to what has been tried.

## Floods and memory

| Problem | What to do |
|---|---|
| Several nearly full services, each with a quarter of `node_memory_mib`, [can take a worker past its memory](bugs/flooded-parts-overfill-a-worker.md) if all are flooded. A tenth more was seen. It has no marked test. | Keep their `memory_mib` under a twelfth of `node_memory_mib`. |
| After a lane's outage, jobs that flood each other [may never catch up](bugs/a-flood-outran-a-lanes-return.md) on busy cores. The hashes wait, as do other jobs in their shards. | Cancel those jobs, or add cores. |
| On a machine that is short of cores, a hostile job can [stall other jobs' routes](bugs/a-hostile-job-stalls-routes-on-busy-cores.md) for half a second, where 200 ms is promised. | Leave some cores spare. |
| Under a limit on address space, such as `ulimit -d`, a worker whose jobs outgrow it [can die](bugs/a-worker-ran-out-of-address-space.md) although it keeps to its memory. This shows by chance, and has no marked test. | Limit workers by a cgroup instead. |

## Waiting for devices

| Problem | What to do |
|---|---|
| A short run [can wait for hours](measuring-fairness.md#why-the-tenth-is-missed) though it is first in the queue, if every device that it can use is inside a long window or down. | Ask for any device, with `needs`, instead of naming one. |
| A short run [can wait two hours behind a hog](measuring-fairness.md#results) if you have lately used over four minutes, and your project more of its share than the hog. | Ask an operator for a larger share. |
| A long turn [can wait for weeks](bugs/a-long-request-starved.md) on a device whose stated times, however tiny, leave no hole for it. An outage or an agent's start can cost it that hole. | Ask for any device, or give `at_least`. |
| A `movable` window under 250 ms [can be lost](bugs/the-benchmark-misses-a-lost-window.md) if its agent suddenly hears late. That is logged and refunded, but the benchmark's containment check may see no cause for it. | Book it again, or leave `movable` unset. |

## Several faults at once, runners and overload

Few of these have marked tests.

| Problem | What to do |
|---|---|
| If two of a part's workers are cut off together with their lane's leader for over 3 s, or 1 s in a light lane, both [go back to a checkpoint](fence.md#limits). Routes stalled for 5 to 12 s. | Keep workers in separate zones. |
| If a zone is lost just as a replica moves within it, a lane of three or five [stops](zones.md#limits). | Bring back the old or the new replica. |
| On crowded cores, a zone that freezes or returns can [stall routes for up to 4 s](soak.md#with-the-load-put-back). Nothing paces new replicas while they read the history. | Leave some cores spare. |
| A node of an abandoned recovery [stops the cluster that it was copied from](lineages.md#second-reading-of-ended-lineages-kept-logs-and-receipts), if it reaches that cluster. | Start the journal nodes with `--accept-loss`. |
| Overload by devices' results or by calls [is shed slowly, or not at all](shedding-overload.md#limits), since booked windows stay. All messages of a flood's first 1.5 s are taken too. | Cancel the jobs, or add cores. |
| Without an archive, a job's files [cannot be deleted](files.md#limits), so a researcher's `files_mib` only fills. | Set `archive`, or raise `files_mib`. `reprise rerun --outputs` makes outputs again. |
| A runner [never pre-empts a script](runners.md#second-reading), and does not count System V memory or descriptors in flight. | Start runners in a cgroup, and cancel a script that hogs one. |
| On 400 separate machines, routes [stayed near 200 ms](separate-machines.md) for the seven seconds that a run had left after a leader's death. The cause is unknown. | Nothing is known to help. |

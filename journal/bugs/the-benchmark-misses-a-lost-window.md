# The benchmark sees no cause for a window that was truly lost

**How it showed.** `reprise bench workloads/other/tiny-jobs.json` often failed check 4 on a busy machine: a fault said that news did not reach an agent for some 65 ms, and "no device stood idle in its jobs' windows".

**Verdict.** The faults were true, and the check misses their cause. The calendar now gives such windows more notice, and the check [sees who held the device](#overload).

**Cause.** The workload's windows last 20 ms, and moved into freed time with 10 to 60 ms of notice. An agent that hears of a move only after the window's end never opens it.
Meanwhile the agent follows its old schedule, so the device is held for another job. The benchmark's provider noted a gap only when no window at all is open for 20 ms.

**Evidence.** Three runs at `--scale 0.3` on three busy cores had 54, 30 and 30 such faults. In the third, the provider also recorded the job of every window that it opened.
Each of the 39 jobs that those 30 faults listed had a window, ended in the 300 ms before the fault, in which the device was never held for it. In every fault, another job held the device during such a window.

**Fix.** A move leaves a window's end at least 260 ms away, which is how late news may be for a long window too. That is not free for `movable` windows, so we tried how far to take it.
Idle time is from `TestDevicesStayBusy`. Check 4 is from `tiny-jobs` at `--scale 0.15` on two cores.

| Notice for movable windows | Check 4 | `unreliable` idle | `short-jobs` idle |
|---|---|---|---|
| None | 11 violations | 0.94% | 0.71% |
| For all moves | 18, as new bookings took the near time instead | 3.39% | 0.75% |
| For all moves and bookings ([patch](../experiments/notice-for-every-booking.patch)) | Passed, in one run | 8.66% | 11.96% |
| Under 100 ms: for moves, and for bookings on a device that is booked 3 s ahead (built) | Passed, in three runs of three | 0.94% | 0.75% |

`tiny-jobs` now idles 1.4 to 1.5%. Of 300 random workloads, we ran the 34 with such windows and long queues. Four idle 1 to 2.3 points more, the others under half a point, and none passes 3.3%.

## Short jobs

`short-jobs` books its devices only 0.9 s ahead, so its new windows still ended 30 ms after their seal. It failed check 4 once in six runs on an idle machine, and always under overload.
On six cores it had 24 such faults among 650. The five that were printed were lapses of 55 to 94 ms, and the checks of delivery, answers, order and replay passed. So the cause is the same, and no answer is wrong.

Notice costs idle time: each 10 ms of it idles 1% of a device whose jobs live for a second. The table has `TestDevicesStayBusy` for such jobs, which are the shortest that the format allows.
Where it gives two figures, the agent confirms after 10 ms and after 30.

| Idle, with windows of | 20 ms | 50 ms | 100 ms |
|---|---|---|---|
| Before | 1.5% | 3.2% | 1.3% |
| Short notice only in time whose release the agent has confirmed | 4.5% | 9.3% | 2.3% |
| The same, and brief windows move at short notice too ([patch](../experiments/notice-only-in-confirmed-time.patch)) | 2.5%, 10.4% | 2.4%, 4.7% | 2.3%, 4.4% |
| Notice of a twelfth of how far the device is booked, and no less than its agent's delay | 2.6% | 3.2% | 1.3% |

With confirmations, a lost window would always leave its device idle, which check 4 accepts. But check 5 would fail instead, and no fewer windows would be lost.
The last row was built, with a sixteenth, since a twelfth idled 3.3% of `short-jobs`. The grid measures an agent's delay by the confirmations that it sends at once, so a distant or overloaded agent loses one round of windows, and then gets more notice.

## Overload

`start-storm --scale 0.5` on four cores failed check 4 in each of three runs, with 13 to 47 faults. Its windows last 16 ms, which is less than the shortest gap that the provider noted, and a late agent holds a device for the job that has left it.
The provider now reports whose each device was at every time. The check demands that a listed job went without its device for 20 ms or a whole window. In one run we tested every listed job of all 112 faults, and each had.

So no refund was wrong, but the agents were healthy, and the grid was late. Three things let that cost them windows.

| Cause | Now |
|---|---|
| The delay was measured only when the grid asked, or after a loss. | An agent confirms news of windows at once if that is 25 ms old, one at a time. |
| It counted up to 260 ms. | Up to a lease, in semantics 6. The excess ends with the next measure, or a stall that is over would idle devices for seconds. |
| Only `movable` windows allowed for it. | Every booking without a stated time does, in semantics 6. One that lasts longer than the delay stays where it was. |

The fault also blamed the link for all. Each schedule now says how long after its seal it was decided, and a lapse names that if it was most of the news's age.
Its reason stays `agent_silent`, as for other stalls of the cluster. While the control lane seals nothing, no schedule is late, and the text still says only that news did not come.

The same run then had 50 and 137 lapses, and passed check 4 twice. It is too unsteady to show a gain in their number.

**What is left.** A delay that grows faster than its measure comes back [still loses windows](../limits.md#late-news-of-a-short-window), as do turns from the queue that are shorter than the delay.
Check 5 still fails when a cluster starts too few jobs to book its devices.

**Tests.** `TestAWindowThatOpensOnTimeExplainsNoLapse`, `TestSlowNewsOfWindowsIsConfirmedUnasked`, `TestALapseBlamesTheGridOnlyIfThatWasLate` and the transcript `late_news.txt`.

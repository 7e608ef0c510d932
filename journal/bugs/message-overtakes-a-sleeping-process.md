# In a rerun, messages and the order to finish did not keep step with each process

**How it showed.** A changed program gets its outcomes at once, and so is ahead of the record. A client's message came early for its sake, and went to `main` before another process had woken and called `listen`.
With a process that slept often, it did not come early at all. Nor did it after a window or an answer that came early, and the order to finish never did. The program then timed out on what the job had got in time.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** A rerun saw only its earliest timer, and could not tell whose that was or who listened.

**Fix.** The recording follows the job's timers, its calls of `listen`, and who got each message. A process is on time if it has had no outcome early, and the job had its timer too.

| What | Comes early if |
|---|---|
| A message | The program has called `listen` as often as the job had, and no listener is on time. Or nothing is on time, and a listener is about to time out. |
| The order to finish | All messages have come, and it would cut no command short. While a process is on time, only when another is about to time out on it. |

If a process that is ahead times out on something that is held back, the rerun stops and says so. An epoch that a rerun invents now falls on the usual beat, since each sleep used to gain a few milliseconds.

**Tests.** `TestAMessageWaitsForAProcessThatIsNotAheadWhileAnotherSleepsToo`, `TestAProgramThatIsAheadIsToldToFinishInTime`, and those in `ahead_test.go`. One of these generates jobs; it runs 150 seeds, and 2,000 passed once.

**Cost.** A recording holds 8 bytes more for each message, and 16 for each timer. A process that is less far ahead than another may hear something sooner than the job's did. A `recv` with a timeout of 0 sets no timer, so it is never the reason for a stop.

# A hold of a large study gave up halfway

**How it showed.** `reprise hold` of a job that rests on 4,016 others said after 20 s that no node had answered. The job showed as held, and only 1,800 of them were.

**Found by.** An independent tester (a model).

**Cause.** The gateway changed the named job first, and then one job at a time, each with three round trips and its own charge to the caller's rate.

**Fix.** It looks at all the jobs side by side, pays once, and saves all their amendments in one offer, which a leader takes whole. The named job's comes last.
The same goes for tags and sharing that pass down a chain of retries.

| Option | Verdict |
|---|---|
| A new input that the grid applies to all or none | The grid has forgotten most of a study's jobs, so it could not judge them. It would also have waited for `finalize`. |
| Finish in the background once the request is over | The caller would have an error and a change, and the work would outlive a revoked token. |
| Skip what lies behind a job that is on hold | An earlier job may have been released since. |

**Test.** `TestAHoldOfAStudyIsWholeOrAbsent`.

**Limits.** Over 16,384 jobs go in several offers, and a new leader may have only the start of a long one. Then the earliest jobs are held and the named one is not, and a retry saves only the rest.
A job that is submitted on hold has its hold before the jobs behind it, and its submission is answered only once they all have.

**Cost.** None.

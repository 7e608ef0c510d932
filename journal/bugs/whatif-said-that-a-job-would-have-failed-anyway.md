# Whatif said that a job would have failed anyway

**How it showed.** A job looped on a window, and failed in an outage. `whatif` gave `failed` without the fault too, and `terminated` for its whole group.

**Found by.** An independent tester (a model).

**Cause.** The imagined run has the real inputs. The agent had closed the window because of the outage, so the imagined job got `window_ended`. A script's own report of its failure had the same effect.

**Fix.** The report states no end that may rest on such an input, and shows the job as still running. That holds once a changed job sends a command, loses a window or a result, or hears from a client. It spreads to jobs that are tied to others by a group, a link or a plan. Test 1 keeps each job's real word to the grid, so it states no end at all.

**Rejected.** Dropping the inputs that the fault may have caused. It would change what the two containment tests prove. Nor is it enough: with no results, the job fails at its window's real end.

**Test.** `TestWhatIfStatesNoEndThatRestsOnWhatTheFaultCaused`.

**Cost.** A job that would surely have ended is sometimes shown as running. The replay keeps one epoch's blocks in memory.

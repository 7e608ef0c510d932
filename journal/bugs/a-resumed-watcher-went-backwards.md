# A resumed watcher saw a job go backwards

- **Found by.** An earlier review, by reading.
- **Showed.** A late watcher gets present states under an earlier epoch. If it was cut off there, another node could then give it the states in between.
- **Cause.** A resumed stream repeated every update since its epoch.
- **Fix.** It waits for its node's feed to reach the present, and gives each job's last state up to then.
- **Test.** `TestAResumedWatcherHearsNoStateThatIsPast`.
- **Cost and limits.** Resuming takes up to half a second longer, and skips states that have been replaced, as the API allows.

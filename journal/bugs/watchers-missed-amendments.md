# Watchers missed changes to ended jobs

- **Found by.** An independent tester (a model), on the running system. The first half was known from reading.
- **Showed.** `WatchJobs` said nothing of a tag, hold or share once the grid had forgotten the job. A stream that resumed late missed those of its owner's ended jobs too.
- **Cause.** The feed had only the grid's jobs, and the list for a late watcher assumed that only strangers gain from a change after the end.
- **Fix.** The feed names amended jobs, which a gateway reads from the catalog with their members. For a late watcher it reads the amendments from the control lane's log. If that takes over 2 s, it lists every job that was ever amended.
- **Test.** `TestAWatcherHearsOfAmendmentsToEndedJobsOfAnyAge`.
- **Cost and limits.** Each watcher makes two look-ups in the catalog for each amendment of a forgotten job or an array.

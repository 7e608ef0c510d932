# A restore and a recovery missed the archive's notices

**Found by.** An independent tester (a model).

| Showed | Cause | Fix | Test |
|---|---|---|---|
| A node was removed, or its key revoked, in the last seconds. A restore with the cluster's own folder admitted the old key. | It took refusals only from the archived topology. | It heeds the notices by the function that a recovery uses. Later nodes take the first one's result. | `TestARestoreUnderTheSameAuthorityRefusesWhatWasRefused` |
| After a recovery without the `archive` setting, a reader who had been taken off a job read it and cancelled it. | A node doubted only if an archive was set. | A cluster that has had an archive doubts until it has read it. | `TestAnUnshareOutlastsAmendmentsThatAreMadeWithoutTheArchive` |

**Cost.** After such a recovery, only owners and operators see earlier jobs until an archive is set again. If no surviving folder knows that there was an archive, nothing is doubted.

# Four holes in a restore's background copy

**Found by.** An independent tester (a model), before the copy was released. In each case `reprise cluster` stopped naming an archive that was still needed, and the operator deleted it.

| Showed | Cause | Fix |
|---|---|---|
| Earlier jobs' files gave `data_loss`, though the copy had them. | The store of files has a handle of its own, which kept the parent that it had first opened. | A failed read of a file looks for a whole copy, and tries again. |
| The horizon's checkpoint was gone. | The copy passes over missing objects, and its check looked for no packs. | The cluster's check also reads the horizon's checkpoint, extracts and catalog. Other checkpoints can be derived again. |
| After a second restore, the first archive was named by nobody. | The warning named only the parent's. | It names every archive that is still read. |
| After going back to the last release, nobody copied or warned. | That release does not know of the debt. | Under its rules, a restore makes the whole copy itself. |

**Tests.** `TestACopyThatIsLeftToTheClusterEndsEveryNeedOfTheOldArchive`, `TestARestoreUnderTheLastReleasesRulesWaitsForItsCopy`.

**Cost.** A long history that is restored without `--finalize` in the middle of an upgrade serves only once it is copied.

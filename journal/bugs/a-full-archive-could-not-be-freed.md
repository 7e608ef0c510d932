# A full archive could not be freed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Once the archive was full, neither a move of the horizon nor its dry run ended, and nothing was deleted.
- **Cause.** A record waited until the present was archived, which needs room.
- **Fix.** Beside an archive that has stalled, a collector makes a record of what that has, with a catalog derived as of its end, and sweeps. The ordinary record follows once archiving has caught up. A folder keeps a 32nd of its disk, or 256 MiB if that is less, for those writes.
- **Test.** `TestAFullArchiveIsFreedAndCanBeRestoredMeanwhile`, `TestAFolderKeepsAReserveThatSuitsItsDisk`
- **Limit.** The new extracts and catalog must fit into what is left. A bucket's quota has no reserve. A restore in between lacks an `unhold` that was not archived, so that job reads as held and expired.

# The store asked too much

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** No cluster could be founded if the archive's parent folder could not be listed, and a listing without dates crashed a node.
- **Cause.** Every write synced the parent, and the S3 library takes the dates for granted.
- **Fix.** The parent is synced only when the folder is made, and a missing date is filled in.
- **Test.** `TestAListingNeedsNoDates`. The parent has none, since it takes a second user.

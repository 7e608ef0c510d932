# One missing receipt cut the archive short

**How it showed.** `restore` and `replay --archive` passed with a third of the history.

**Cause.** A doubling search took the first missing receipt for the end.

**Fix.** The end comes from a listing. A later object shows a missing receipt or fork to be a gap, which is an error. So is a lane that ends over three minutes before lane 0, unless `restore` is given `--partial`.

**Tests.** `TestAMissingReceiptIsNotTheEnd` and `TestALaneThatEndsLongBeforeTheOthersIsNamed`.

**Cost.** A listing of each lane. A copy that lacks only the last three minutes of a lane still looks like an archive that was behind.

**What failed.** The library's listing of a folder fails if a temporary file goes meanwhile, so a folder is read directly (`TestAListingOutlastsFilesThatComeAndGo`).

# One missing receipt cut the archive short

**How it showed.** `restore` and `replay --archive` passed with a third of the history.

**Found by.** A tester of the second release.

**Cause.** A doubling search took the first missing receipt for the end.

**Fix.** The end comes from a listing. A later object shows a missing receipt or fork to be a gap, which is an error. An object `end-N` outside each lane's folder names a recent receipt, which shows a lost end.
That is an error too, and so is a lane that ends over three minutes before another, unless `restore` is given `--partial`.

**Tests.** `TestAMissingReceiptIsNotTheEnd`, `TestAnArchiveThatLacksAnEndOrAPackIsNotWhole` and `TestALaneThatEndsLongBeforeTheOthersIsNamed`.

**Cost.** A listing of each lane [from its latest roll](../age.md), and one more small write for each segment. An archive that only earlier releases wrote has no such notes, so only the three minutes guard it.

**What failed.** Comparing ends with lane 0's alone passed a short loss, and any loss of lane 0's own end. The library's listing of a folder fails if a temporary file goes meanwhile, so a folder is read directly (`TestAListingOutlastsFilesThatComeAndGo`).

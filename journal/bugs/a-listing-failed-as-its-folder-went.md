# A listing failed as its folder was deleted

- **Showed.** `TestACollectorMayCrashOrSleepAtAnyStep` failed once in CI, with `readdirent ...: no such file or directory`.
- **Found by.** CI.
- **Cause.** In a folder archive, deleting the last object also deletes its folder. Linux then fails a listing of it that is open, where a bucket would end the listing.
- **Fix.** That error ends the listing, since a folder can be deleted only when it is empty.
- **Test.** `TestAFolderThatIsEmptiedWhileItIsListedEndsItsListing`.

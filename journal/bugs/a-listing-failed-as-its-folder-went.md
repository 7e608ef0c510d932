# A listing failed as its folder was deleted

- **Showed.** `TestACollectorMayCrashOrSleepAtAnyStep` failed once in CI, with `readdirent ...: no such file or directory`.
- **Found by.** CI.
- **Cause.** In a folder archive, the sweep deletes a job's folder with its last claim, while it still lists that folder. Linux then fails a listing of it that is open, where a bucket would end the listing.
- **Fix.** That error ends the listing, since a folder can be deleted only when it is empty.
- **Test.** `TestAFolderThatIsEmptiedWhileItIsListedEndsItsListing`.

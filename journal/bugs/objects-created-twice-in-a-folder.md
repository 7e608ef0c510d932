# Two processes could both create one object in a folder

**How it showed.** Four processes created the same 400 objects with different contents. For up to three objects, two of them read back different ones as the stored one. No cluster was seen to suffer from it.

**Found by.** A tester of the second release.

**Cause.** The library's "create unless it exists" is a `Stat` and a `Rename`, under a lock of one process.

**Fix.** The finished file is linked into place, which fails if the name exists.

**Test.** `TestProcessesAgreeOnAnObjectThatIsCreatedOnce`. It shows a race, so without the fix it may pass now and then.

# A crash in a renewal could leave wrong keys

**How it showed.** A new key could lie beside the old certificate, or stay under a temporary name.

**Found by.** A model, by reading.

**Cause.** A pair takes two renames, and nothing looked for temporary files, whose names are random.

**Fix.** The key's file holds both keys until the certificate is replaced. A replacement deletes its file's earlier temporary ones that no writer has locked.

**Test.** `TestANodeStartsWhereverItsRenewalIsInterrupted`, `TestWhatACrashHasLeftIsDeletedAndALiveWritersFileIsNot`.

# A remount deleted held files

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** The archive was unmounted for 20 ms during a sweep, and files of a held job were gone for good.
- **Cause.** A bare mount point has no claims, and the sweep deleted each piece on which it saw none.
- **Fix.** All calls of a step that deletes reach the folder whose name it has read, or fail. A listed claim that cannot be read stops the sweep, and a damaged pin keeps its generation. Only `NoSuchKey` makes an object in S3 missing.
- **Test.** `TestASteadyContextNeverReachesAMountPoint`, `TestNoPieceIsGarbageBecauseItsClaimCannotBeRead`, `TestOnlyTheStoresOwnWordMakesAnObjectMissing`

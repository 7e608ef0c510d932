# Files were deleted with a resume's copy

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** Another job's folder that a script had gathered, and a folder to which it had given mode 444, were nowhere after a resume. A cancellation deleted a file that the script had moved into a copy that lay in the cache.
- **Cause.** The copy was removed whole, on the assumption that the listing had seen all of it. The cache was cleared likewise.
- **Fix.** The last listing opens closed folders and passes over nothing. A copy loses only files whose bytes are shown to be elsewhere, and the command names what stays. Copies in the cache lie outside what is cleared. One file makes every change to a user's folder.
- **Test.** `TestWhatAListingPassesOverIsPublishedToo`, `TestACopyInTheCacheOutlastsItsJob` and `TestOnlyOneFileChangesAUsersFolder`.

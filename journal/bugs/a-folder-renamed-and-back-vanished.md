# A folder that was renamed and back vanished

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** The kill came between the two renames. After the resume, the folder was only in `replaced-*`.
- **Cause.** In the copy its files looked untouched, so they were not published, while the temporary name was cleared.
- **Fix.** A first file comes back if the script's Python moved it, or if its inode lies under a name that is being cleared.
- **Test.** `TestAFolderThatAProgramRenamesAndBackIsThereAgain`.

# A repository stayed behind when a resume moved its folder

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A script renamed a checked-out dependency, and its `.git` stayed under the old name. Removing the folder failed the job. Beside 3,100 repositories no resume began, and a colleague's large files were copied without bound.
- **Cause.** Each shared path is a mount on a placeholder, which publishing passed over, and bubblewrap takes 9,000 arguments. A file that could not be linked was copied.
- **Fix.** Publishing does to a shared path what the script did to its placeholder, and the command removes a placeholder for Python. Above 2,000 mounts the copy uses links. `rm -r` of a repository by another program still fails.
- **Test.** `test_a_repository_goes_with_its_folder` and `TestTooManyRepositoriesAreLinkedAndNotMounted`.
- **Undone.** We also [mounted](../experiments/mounted-colleagues-files.patch) each large file that the user can neither change nor link. An independent tester (a model) then moved one in a resume, and got its empty placeholder, with exit 0. That is worse than a slow copy, so it was undone until [a file could be copied before its move](a-resume-copied-a-colleagues-data.md).

# A repository stayed behind when a resume moved its folder

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A script renamed a checked-out dependency, and its `.git` stayed under the old name. Removing the folder failed the job. Beside 3,100 repositories no resume began, and a colleague's large files were copied without bound.
- **Cause.** Each shared path is a mount on a placeholder, which publishing passed over, and bubblewrap takes 9,000 arguments. A file that could not be linked was copied.
- **Fix.** Publishing does to a shared path what the script did to its placeholder, and the command removes a placeholder for Python. Above 2,000 mounts the copy uses links. A large file that the user can neither change nor link is mounted. `rm -r` of a repository by another program still fails.
- **Test.** `test_a_repository_goes_with_its_folder` and `TestTooManyRepositoriesAreLinkedAndNotMounted`. The colleague's file needs a second user, and has no test in the project.

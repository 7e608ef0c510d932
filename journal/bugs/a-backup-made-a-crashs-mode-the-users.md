# A backup made a crash's mode the user's

**How it showed.** A script made a file executable, was killed, and in its resume took that mode back. The user had meanwhile backed up the folder with hard links. The file stayed executable.

**Found by.** The generated test, once in about 1,100 scripts.

**Cause.** A mode counts as the user's if the file's time of change is later than the crash, and a new link moves that time too.

**Fix.** The cache notes each mode that Python gives a file. A file with another link, and one of those modes, has the crash's.

**Test.** `test_a_backup_by_hard_links_does_not_make_the_crashs_mode_the_users`

**Limits.** A mode that another program gave still passes for hers. If she links a file and herself gives it a mode that the script once did, the script's last one wins.

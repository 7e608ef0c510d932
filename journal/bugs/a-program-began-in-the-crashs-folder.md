# A program began in the crash's folder

**How it showed.** Found by reading. Without bubblewrap, a resumed script gave a program its folder's full path as `cwd`. The program read the files that the crash had left.

**Cause.** The words of a command were looked up from the script's working folder, and `cwd` not at all.

**Fix.** They are looked up from `cwd`, and the resume stops if that leads past the copy into a folder whose entries differ.

**Test.** A row of `test_without_mounts_a_resume_does_not_see_the_crashs_files_by_a_whole_path`.

**Cost.** Such a resume needs a relative path or `--in-place`. A program that has the full path from elsewhere still reads the crash's version.

# A trimmed file was updated twice

**How it showed.** A script read a file, appended to it and trimmed it. A resume repeated its rounds, and succeeded.

**Found by.** An independent tester (a model).

**Cause.** [The fix for needless stops](a-resume-stopped-in-every-folder.md) trusted a file that had not grown.

**Fix.** It is trusted only if it has the hash that the earlier start saw.

**Test.** The case *a trimmed file* in `test_script_writes.py`.

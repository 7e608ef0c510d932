# A resume stopped in every folder

- **Found by.** An independent tester (a model).
- **Showed.** A script that appended to an input and then rewrote it, or updated a large database, stopped in a new folder too.
- **Cause.** Any file from before the start was suspect, and a large one was compared by its time.
- **Fix.** An addition is judged by its own mark, and each process hashes a file of up to 1 GiB once.
- **Test.** `test_script_writes.py`.

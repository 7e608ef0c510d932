# A long item could not start

**How it showed.** An array's item of 160 KB was accepted, and its member failed after five tries.

**Cause.** It became one argument of `exec`, which allows 128 KiB, and no zero byte.

**Fix.** Such arguments reach Python in a file. Short ones stay on the command line, where `ps` shows them.

**Test.** `test_an_item_of_any_length_reaches_its_script`.

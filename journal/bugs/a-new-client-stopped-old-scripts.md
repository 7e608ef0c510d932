# A new client stopped old scripts

**How it showed.** A script that 794c98bf had recorded was refused, or differed from its record, when the next release resumed or reran it. A job that moved from a new runner to an old one failed.

**Found by.** An independent tester (a model).

**Cause.** Fixes changed what the Python client refuses, shows and sends, for every record alike.

**Fix.** A job keeps the [edition](../editions.md) of the client in which it began.

**Test.** `test_script_editions.py`, which runs that release.

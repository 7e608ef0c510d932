# A sandbox lost a linked Python

**How it showed.** No script could be rerun from a virtual environment that was made by a link to Python, and `localhost` had no address.

**Found by.** An independent tester (a model). A fix had caused it.

**Cause.** The sandbox showed both ends of a chain of links, but not its middle.

**Fix.** It shows each link, and `/etc/hosts`.

**Test.** `test_anothers_script_has_locks_and_temporary_files_as_on_a_runner`.

# An array's retry chose its packages anew

**How it showed.** An array with an unpinned package had one result of version 1.0. After a new version had come, its retry added one of 2.0. And a script whose block asked for a later Python ran without a word.

**Cause.** A runner remembers the first versions of each array, and a retry is another array. Nothing read `requires-python`.

**Fix.** The runner goes by the array that has the files, which is the first for all its retries. A script whose Python lies outside its bounds is told so in its output. It still runs, as it did under every release.

**Left open.** Another runner, or one that has started since, chooses for itself.

| Option | Against |
|---|---|
| A member reads the lock in another's record | A job's token reads only that job. |
| uv's `--exclude-newer`, with the array's time | It needs times of upload, which a folder or a plain index lacks. |
| The command that submits resolves them | It knows neither the runners' index nor their environment. |
| The grid keeps the first lock that a member reports | It would do, but is a new replayed rule. |

**Tests.** `test_so_do_those_of_its_retry`, `test_a_script_that_asks_for_another_python_is_told`, `TestPythonIsHeldAgainstAScriptsBounds`, and the marked `test_and_those_of_a_runner_that_has_started_since`.

# A job's readers got every file that it wrote

**How it showed.** Found by reading. A runner saves all that a script leaves, and tells credentials only by name or header. Any other secret went to everybody with whom the job was shared.

**Cause.** A kept file was an output like any other.

**Fix.** [Only the owner and the operators can read one](../kept-files.md#who-may-read-them). Readers still get a file that a step wrote, as their reruns need it.

**Test.** `test_what_a_script_only_left_on_its_runner_is_not_shared`.

**Cost.** A script must `save` what its other readers are to get. Their first download reads the job's log.

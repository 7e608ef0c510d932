# A rerun of another's script had no limits

**How it showed.** The sandbox hid the user's files, but a hostile script could take all memory and processes, and run for ever.

**Found by.** A review of the manual's limits (by a model).

**Cause.** Only a runner started the watch of a script's limits. The host also kept every value that a rerun emitted.

**Fix.** A sandboxed rerun has the runner's watch, which counts `/tmp` and `/dev/shm` too, and a time limit. The host keeps only the values that its report has room for.

**Rejected.** A runner's default of 2 GiB would stop a sound script that ran on a large machine of its owner's. The job's own limit alone is the owner's to choose. So the default is three quarters of the free memory, or twice the job's limit if that is less, and `--memory` and `--time` override it.

**Test.** `test_a_rerun_of_anothers_script_has_limits`

**Cost and limits.** Its working folder is on disk, and it can still fill that. Under the debugger there is no time limit.

# Paths stayed with another runner's packages

**How it showed.** A step returned the path of a data file in one of the script's own packages. After its runner's crash, the job failed on the next runner with `FileNotFoundError`. A saved step that took such a path ran again, and gave another result. A rerun said that it differed from a job whose `ImportError` named such a file.

**Cause.** The packages lie in a cache, whose path differs on each runner and after each reboot. Only paths in the script's two folders followed them.

**Fix.** The packages' folder is a third whose paths follow it. A rerun compares errors without the folders of libraries. One fixed path in the sandbox would have helped only runners, and not `run` or `rerun`.

**Test.** `test_paths_in_the_packages_follow_them_to_another_folder`.

# A corrected script lost its input folders

**How it showed.** `rerun --program fixed.py --continue` read a file that had been added to an input folder since the job, and gave another result than the same rerun without `--continue`. It also failed on a member whose item had `False`.

**Found by.** An independent tester (a model).

**Cause.** The new script's manifest was built afresh, and three fields were copied into it by name. `Folders` and `Off` came later.

**Fix.** The old manifest is copied whole, and only its sources, requirements and format are replaced.

**Test.** `TestACorrectedScriptKeepsAllButTheSourcesOfItsManifest`.

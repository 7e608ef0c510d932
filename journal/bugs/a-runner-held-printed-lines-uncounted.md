# A runner held printed lines uncounted

**How it showed.** By reading: a runner held all that a script's helpers had printed, and in a resume all that a notebook's steps had. Each job may log four million lines, which take over 400 MiB, and `--memory` counted none.

**Found by.** The developer who bounded a plain script's lines.

**Fix.** Both count against the script's memory, and are counted as they are read. Helpers' lines may take a quarter of it. Beyond that the script does without the helper's work and computes it itself, since its own lines take no memory.

**Test.** `test_a_helpers_lines_are_held_only_if_they_fit_in_the_scripts_memory`, `TestLinesAreHeldOnlyWhileTheyFit`

**Cost.** A notebook that was close to its limit, and whose steps printed much, can pass it in a resume.

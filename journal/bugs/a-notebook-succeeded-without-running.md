# A notebook succeeded without running

**How it showed.** `reprise run explore.ipynb` exited with 0, and ran no cell.

**Cause.** A notebook's JSON is a Python expression, unless it has `null`, `true` or `false`. So are most files of data.

**Fix.** Packing refuses a notebook by its content, and likewise any JSON, rows of numbers, binary files, and the endings of other kinds of file. A first line that names Python overrules the ending.

**Test.** `TestOnlyAProgramIsPacked`, `test_a_notebook_is_refused`.

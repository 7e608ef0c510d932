# A notebook succeeded without running

**How it showed.** `reprise run explore.ipynb` exited with 0, and ran no cell.

**Cause.** A notebook's JSON is a Python expression, unless it has `null`, `true` or `false`. So are most files of data.

**Fix.** A file whose name ends in `.ipynb` [runs as a notebook](../notebooks.md). Packing refuses any other notebook by its content, and likewise any JSON, rows of numbers, binary files, and the endings of other kinds of file. A first line that names Python overrules the ending.

**Test.** `TestOnlyAProgramIsPacked`, `test_a_notebook_under_another_name_is_refused`.

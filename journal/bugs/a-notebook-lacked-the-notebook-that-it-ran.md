# A notebook lacked the notebook that it ran

**How it showed.** `%run utils.ipynb`, the usual way to share code between notebooks, failed on a runner and in a rerun. With that file as an input, the modules that it imports were missing. So was the file of `%run fit-all.py`.

**Cause.** Packing read such a line as an import, and looked for a module named by each of its words.

**Fix.** A file that `%run` or `!python` names is packed as a module is, with what it imports and runs.

**Test.** `TestWhatANotebookRunsIsPackedWithIt`.

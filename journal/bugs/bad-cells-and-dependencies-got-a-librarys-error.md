# Bad cells and inline dependencies got a library's error

**How it showed.** In a notebook, `--at-line 99:1` said "'99' not found from sys.path", and a line past a cell's end said "End of file". `dependencies = "numpy"` printed a Go type.

**Found by.** An independent tester (a model), who had counted Markdown cells too.

**Cause.** The words of `pdb` and of the TOML parser were passed on.

**Fix.** Each error says what is wrong, and how to count or write it.

**Test.** `test_a_notebook_stops_in_its_cells` and `TestInlineDependencies`.

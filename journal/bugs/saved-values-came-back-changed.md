# Saved values came back changed

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** An open file was saved as no bytes, NaN came back as text, and a mask or an index was lost. Two files of one name became one output.
- **Cause.** `save` copied from the file's position, took only an array's numbers, and kept the last part of an absolute path.
- **Fix.** It flushes and copies whole files, names them from the script's folder, and refuses what it cannot keep.
- **Test.** `test_script_outputs.py`.

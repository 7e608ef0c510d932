# A step's fresh file was put back

- **Found by.** An independent tester (a model).
- **Showed.** A step that ran again wrote a solver's parameters, and the solver got a later step's.
- **Cause.** Any earlier read by the script made the write count as a second update, which was dropped.
- **Fix.** Only the step's own read does.
- **Test.** `test_script_writes.py`.

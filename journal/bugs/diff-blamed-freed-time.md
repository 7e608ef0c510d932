# Diff blamed freed time for a change of calibration

- **Showed.** Two jobs ran with readout errors 50 times apart, and `diff` showed only that one had "borrowed time".
- **Cause.** A reservation's records were compared up to their first difference. Its settings came after its grant, whose history counted.
- **Fix.** A window's waits, moves and origin are timing, and are ignored. Settings are compared on their own, and the entries that differ head the output.
- **Test.** `TestDiffBlamesTheCalibrationAndNotTheQueue`.
- **Cost and limits.** Two equal Python sessions still differ, by their random tags and their windows' times.

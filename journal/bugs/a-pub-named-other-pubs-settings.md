# A pub named other pubs' settings and devices

**How it showed.** Twelve pubs of one circuit ran across a change of readout. Nine with every shot inverted said `readout_error=0`. On two devices, each pub named both.

**Found by.** An independent tester (a model).

**Cause.** Eight or more like pubs run as one sweep, whose metadata was copied to each.

**Fix.** `qiskit/stacking.py` deals the rows out to their pubs. A pub's device, settings, `noisy` mark, commands and calibration come from its own.

**Test.** `test_each_of_a_row_of_like_pubs_names_only_its_own_device`.

**Cost.** A script's job of an earlier edition is still shown the old metadata, so that it can go on from its record.

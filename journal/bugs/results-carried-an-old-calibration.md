# Results carried an old calibration

**How it showed.** Shots showed a readout error of 0.4, and their settings said 0.001.

**Found by.** An independent tester (a model).

**Cause.** A served backend was described once a minute, and a command read its settings only at its start.

**Fix.** Each check describes the backend. A device that `streams` gives each streamed shot the latest settings.

**Test.** `TestEachStreamedShotHasTheLatestSettings`, `test_each_check_gives_the_backends_present_calibration`.

**Cost and limits.** Settings are as old as the last check, about a second. A command whose shots come together has only those of its start.

**Changes within a command** were still left out, unless they lasted to a streamed command's end. A session now compares each shot's settings, and those over 4 KiB once in an epoch. A row of a device that streams lists its `later_settings`, as null past 100 KiB (`test_an_outcome_and_a_row_name_all_settings_that_their_shots_were_taken_under`).

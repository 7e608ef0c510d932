# An outcome lacks the settings that came while it ran

**How it showed.** A device changed its gain 0.5 s into a command of 6 s, and `later_settings` was empty.

**Found by.** An independent tester (a model).

**Cause.** The kit read the settings again only for each shot of a device that streams.

**Fix.** It also reads them when any other row or streamed command ends.

**Still open.** A command that is neither streamed nor a sweep is one message, with one text of settings, and keeps the first. A second text would need a new field in the language's messages.

**Test.** `TestShotsThatComeTogetherAreFollowedByTheSettingsThatCameMeanwhile`, and the marked `TestAnOutcomeWithoutShotsHasTheSettingsThatCameMeanwhile`.

# An outcome lacks the settings that came while it ran

**How it showed.** A device changed its gain 0.5 s into a command of 6 s, and `later_settings` was empty.

**Found by.** An independent tester (a model).

**Cause.** The kit read the settings again only for each shot of a device that streams.

**Fix.** It also reads them when any other row or streamed command ends.

A command that streams nothing is one message, which had room for one text. From semantics 6 it also has `later_settings`.

| Way to carry them | Verdict |
|---|---|
| Report the new settings before the outcome | The outcome would lose its first settings. |
| A key in the outcome's value | Not every value is an object, and a running session would refuse to join pieces with an unknown key. |
| A result ahead of the outcome | A program that streams nothing would find a stray message. |
| An item of its own, which reads as the settings of window 0 | Chosen. Earlier rules pass over a window that does not exist, so an agent need not know the rules, or a job's language. |

**Limit.** The outcome has room for one text. If the settings have changed back by its end, that is the last which differed. A change that no check sees is not shown.

**Test.** `TestAnOutcomeShowsSettingsThatChangedAndChangedBack`, `TestShotsThatComeTogetherAreFollowedByTheSettingsThatCameMeanwhile`, `TestAnOutcomeWithoutShotsHasTheSettingsThatCameMeanwhile`, and for replays, reruns and continuations under each semantics, `TestAnOutcomeHasTheSettingsThatCameWhileItsCommandRan`.

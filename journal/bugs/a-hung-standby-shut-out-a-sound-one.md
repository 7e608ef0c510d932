# A hung standby shut out a sound one

**How it showed.** Of two standbys, one hung in `check`. When the holder was stopped and that one asked first, the sound one waited. After 30 s the hung one claimed the devices as down, and the open window was revoked. They stayed down, with the sound one standing by.

**Found by.** An independent tester (a model). [A fix](a-dying-standby-hid-an-outage.md) had caused it, and no release had it.

**Cause.** The grid's host kept the turn for the first standby to ask, before anyone knew whether that could reach the equipment. The race that this replaced had tested just that.

**Fix.** Calling one at a time is [taken out](../experiments/one-standby-at-a-time.patch). Every standby is told that the devices are free, and the first to finish its check takes them. Windows still wait past their limit only for a standby that is heard.

| Rejected | Why |
|---|---|
| One whose devices all start down gives up its turn | The handover still takes 30 s, where the manual says at once. |
| A shorter turn | No time tells a slow check from a hung one. |

**Test.** `TestAStandbyWhoseCheckHangsShutsOutNoOther`.

**Cost.** The loser has called its devices' `check`, as in the last release. Also as there, a standby whose check fails at once can win the race, and hold its devices as down.

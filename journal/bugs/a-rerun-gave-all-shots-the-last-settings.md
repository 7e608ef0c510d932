# A rerun gave all of a stream's shots the last settings

**How it showed.** A device was recalibrated during a stream. The unchanged program's rerun and continuation saw the new settings on every shot, and succeeded with another result.

**Found by.** An independent tester (a model).

**Cause.** A recorded command kept one value, which each result replaced.

**Fix.** Each change is kept in its place among the shots, also in a loan. `commands` names the settings of the first result, as a session does.

**Test.** `TestEachShotKeepsItsSettingsThoughTheyChangeInMidStream`.

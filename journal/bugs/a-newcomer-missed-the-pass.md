# A newcomer missed the pass

**How it showed.** In seed 2701100704363, another owner's start was answered after 313 ms as a flood began. The simulator allows 250 ms. Nothing was lost or refused.

**Found by.** Fresh seeds.

**Cause.** The hog had nothing waiting either, so its first starts filled [the pass](../one-admission-rule.md) as well as a new leader's window. The window soon shrank, which cleared the pass.
But only an offer that had just arrived could take it. One that had come a moment earlier waited for a turn, behind all that had been admitted.

**Fix.** The first start or message of a line that has had no turn takes the pass once there is room. The pass is no larger. The seed's wait is now 12 ms.

**Test.** `TestANewcomerWhoFindsThePassFullTakesItOnceItClears`. Its longest wait was 430 ms, and is now under 100.

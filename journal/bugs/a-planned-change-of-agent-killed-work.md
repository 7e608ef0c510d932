# A planned change of agent killed work

**Found by.** An independent tester (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `resume` after a drain of over 14 s revoked the waiting windows, and a second `may-stop` extended nothing. | The new limit was compared with all the silence since the handover. | It counts from when it is set. | `TestANewLimitOnTheWaitForASuccessorCountsFromWhenItIsSet` |
| A start whose network came up late evicted a healthy holder. | With no answer for 1.5 s, it went ahead unconditionally. | It makes a claim, which the grid refuses unless the devices are free. It then asks again. Waiting for an answer was rejected: only the leader gives one, and a follower can still pass on a claim. | `TestAStartThatNoGridAnswersEvictsNobody` |
| The slower of two standbys exited at the third drain. | Each lost race counted as a refusal. | Only refusals of devices that stay free count. | `TestAStandbyGivesUpOnlyIfNoOtherHasWon` |
| While a drain awaited one long command, a session on another device used up its tries. | The queue gave turns in which nothing could start. | It gives none until the handover. | `grid/testdata/planned_changes.txt` |
| A drain beside a sick device terminated a job that waited for it. | The successor's start brought the device up, and its first report was a new fault. | A start names the devices that do not work, and one that has crashed stays down under its first fault. | The same, and `TestADeviceThatStartsDownStaysSoUntilItWorksAndIsThenDescribed` |
| A device whose first check failed met every need for gates. | Only a start stated gates. | Its first recovery states them. | The same two |

**Cost.** The last three need semantics 7. An agent that starts before its cluster, on a machine that has been rebooted, may have one claim refused, and checks its devices twice.

**Left.** A standby that loses a race has still called its devices' `check`. After `resume`, a first check of over 14 s still loses the windows. A window that is open or booked on an idle device still passes while a drain awaits another device.

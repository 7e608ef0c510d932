# A read-only folder left a new member behind, and did not say so

**How it showed.** `reprise cluster add-journal` on a folder that its user could only read ended with "permission denied". The cluster had a fourth journal node from then on, which was down, so `cluster wait` never returned.

**Found by.** A tester of the fix for [two operators at once](two-operators-corrupted-the-folder.md), on the running system.

**Cause.** The cluster takes the name before the folder is written, so that no two folders give it out.

**Fix.** The error says that the node is a member, and how to finish or undo that. Both worked already.

**Found later.** A tester of this fix saw `cluster remove` on such a folder remove the node, and exit 1 with only the file's error. It and `cluster replace` now say that the node has been removed,
and how to finish. They still exit 1, since the folder still lists the node.

**Tests.** `TestAnAddedJournalNodeThatTheFolderCannotTakeIsNamed` and `TestARemovalThatTheFolderCannotNoteIsNamed`.

**Cost.** None.

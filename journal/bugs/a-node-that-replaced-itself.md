# `replace` removed a node and added none; `add-journal` could not be finished

**How it showed.** Given a node's own address, `replace` removed it and exited 0. After an interrupted `add-journal`, a second one and `remove` both refused.

**Found by.** A tester of the second release.

**Cause.** Both told an interrupted command from the folder alone. The folder cannot tell a successor from a node at work, and lacks a node that was added just before the interruption.

**Fix.** They go by what the cluster lists. `replace` refuses an address whose node is the old one, or already holds replicas. `add-journal` takes up a listed node that never came, and `remove` takes any listed name.

**Test.** `TestAddingAJournalNodeIsFinishedOrUndoneAndReplacesAnother`.

**What failed.** Writing the folder first needs an undo for every refusal, and does not mend folders that are already short of a node.

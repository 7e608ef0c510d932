# A machine kept a plain or replaced key, and nothing said so

**How it showed.** A journal node was stopped, given renewed keys, and removed without a warning. After `replace-signing-key`, nodes with the old key were no problem.

**Found by.** An independent tester (a model).

**Cause.** Only a running node seals its keys, and `remove` judged one that was down by the others. No status named the signing key.

**Fix.** `remove` speaks of the keys unless the node is up and has sealed them. `reprise cluster` names a node whose key the caller's file lists as former.

**Test.** `TestKeysThatWereMadeAfterANodesReportAreNotTakenForSealed`.

# No act said who declared a loss

**How it showed.** `reprise acts` did not list `cluster lost`, though a false word of a loss can cost acknowledged inputs. Only the log of the node that took the call named its author.

**Found by.** A reading of the operators' commands, by a model.

**Cause.** The command is needed when no lane has a leader, so its act could not be saved first, as others are.

**Fix.** The node that takes the word keeps offering the act until lane 0 saves it, also after the caller has gone. The command ends only then, or once a leader has refused the act for lack of room, which must not hold up the repair. It is a `change_topology` whose subject is `lost: journal-3`, so no rule or format is new.

**Test.** `TestWhoDeclaredANodeLostIsAmongTheActs`.

**Limit.** If that node dies before lane 0 serves, and the command does not go on at another, the act was not saved. That was [fixed later](a-declaration-died-with-its-node.md).

# A declaration of a loss died with its node

**How it showed.** If `cluster lost` was interrupted while the lanes still waited, and the node that had taken it then stopped, the other nodes went on heeding the word, and `reprise acts` never listed it.

**Found by.** The author of [the first fix](no-act-said-who-declared-a-loss.md), as its limit.

**Cause.** The act waited for lane 0 in the memory of one gateway, while the word went to every journal node.

**Fix.** The word carries its act. Each node puts the act on its disk, in `declared/`, before its lanes hear the word, and offers it to lane 0 until some node says that it is saved, also after a restart. So the act is on every disk that the word has affected.
The node that was called goes first, and the others in turn, so the act is listed once unless that notice is lost. Recovery is unchanged.

**Test.** `TestADeclarationOutlivesItsCommandAndItsNode`. Without the files, the first operator's act never comes.

**Limits.** A node whose disk refuses the file heeds the word all the same and logs its author, since a full disk must not hold up the repair. A node of 794c98bf ignores the act.

# Replaced folders went on serving after they had been told

**How it showed.** Folders from before a recovery were started while the archive was down and no later worker was up. They confirmed jobs, and went on confirming them after the archive or a later worker had returned.

**Found by.** Trying to prove that such a start is a limit. The proof covers only the time until a witness returns.

**Cause.** The archive was asked once, at the start. Word of the recovery counted only in a census, and a restart forgot it.

**Fix.** A node saves the word and passes it on. From then on it takes no message from a peer and no input from a client. Journal nodes ask the archive every 5 s.

**Limit.** [Until a witness returns](../limits.md#folders-from-before-a-recovery), the folders serve. `--accept-loss --rewind` keeps what they confirmed.

**Test.** `TestReplacedFoldersStopServingForGoodOnceAnythingShowsTheRecovery`, on real nodes.

# One node kept the lead moving

**How it showed.** An agent named each lane's present leader as out of its reach, 20 times a second. The control lane had 51 leaders in 25 s.
None led for long enough to replace a dead worker, so nothing was verified.

**Found by.** It was a known limit of the second release, and a tester of that release showed it.

**Cause.** A return to the preferred replica cleared the backoff on handovers, and each leader begins its counts of silence again.

**Fix.** Every replica counts the moves that each node's word has caused. After two, the word of agents or of a lone worker rests for 8 s, which
is longer than any count of silence, and then twice as long each time, up to 2 minutes. Counting returns in the shared backoff would have let one liar delay everyone's true reports.

**Test.** `TestOneNodesWordCannotKeepTheLeadMoving`.

**Cost.** An honest agent that loses a third leader within minutes may wait out such a rest before the lead moves for it.

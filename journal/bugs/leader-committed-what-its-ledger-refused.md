# A leader committed an entry that its ledger refused

**How it showed.** Every replica of the lane stopped at that entry, at every start.

**Found by.** A tester of the second release.

**Cause.** The rules ran only once an entry was committed.

**Fix.** The leader runs each entry through a draft of its ledger first. On a refusal it gives up its term, and names the cause as its problem.

**Tests.** `TestALeaderSavesNothingThatItsLedgerWouldRefuse`. The simulator counts a refusal as a violation, since the next leader would hide it (`TestAnEntryThatALeaderRefusesIsNoticed`).

**Cost.** The leader reads the headers of each entry once more, and hashes digests twice. A lane that is offered the same entry again keeps changing leaders until the cause is gone.

# A slow neighbour made an interrupted script read as running

- **Found by** reading.
- **How it showed.** While any job held up the epochs' hashes, a script that had died read `running`.
- **Cause.** Its state was read from the log only as far as the whole grid was verified.
- **Fix.** It is read as far as the job's own copies agree, as `logs` does.
- **Test.** `TestASilentScriptReadsInterruptedWhileANeighbourHoldsUpTheChain`
- **Limit.** If the job's own log cannot be read within a second, a status shows the last state that is known.

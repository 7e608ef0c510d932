# What a copy with bad memory said stood

[The gate](../gate.md) has since replaced the mechanism in which this bug lay.

**How it showed.** One of three workers read a client's 6 as 7. A job's result was 7 for good, a sound program failed, a device ran 7 shots,
a service logged a call that no job sent, and a job hung on a message that was dropped as a repeat. `verify` mostly passed. If the worker died first, a wrong reply left no fault at all.

**Found by.** A tester of the second release.

**Cause.** The first output won. Only crossings were balanced, the fault named one job or none and acted on nothing, and the simulator checked no output after bad memory.

**Fix.** Ends, failures and commands wait for the twin, up to a bound. All that takes effect is audited, and a mismatch is a fault that marks
the jobs and ends one that cannot go on. See [wrong-copies](../wrong-copies.md#what-it-has-already-said).

**Test.** `TestResultsFailuresAndCommandsWaitForTheTwin`, `TestWhatAWrongCopySentAloneIsAFault`, `TestUnauditedSendsAreNoticed`, `TestHowLongACopyWaitsForItsTwin`,
`TestAWrongStampIsFoundAfterEveryJournalNodeRestarts`, `TestARunThatWasExcusedIsNoWitness`,
`TestStatusAndVerifySayThatAFaultyWorkerTouchedAJob`, and the grid's transcript `mismatches.txt`.

**Cost.** On four shared cores, `reprise bench-loops --jobs 500` fell from 55,000 to 41,000 iterations a second, and an unsaturated loop kept its 2 ms. A tenth of `corvane` took 9% more cores.
When a worker dies, its twins' commands wait up to 250 ms, once, and their ends 500 ms. A copy keeps about 1 MiB of marks at most, and a replica 20 MiB of stamps.

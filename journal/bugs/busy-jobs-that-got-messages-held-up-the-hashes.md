# Busy jobs that got messages held up the hashes

**How it showed.** Eight jobs that each computed without pause, and got 40 messages a second, shared two cores. The hashes fell about 4 s behind before any job was slowed, and stayed seconds behind for long.

**Found by.** The model of a worker in the planner's tests.

**Cause.** A cell with an input for each 50 million fuel was taken to be driven by them. Such a cell gets its ceiling only after 5 s, and a mild one, since its messages would wait. The count cannot tell work that messages ask for from work that goes on beside them.

**Fix.** A cell counts the fuel of steps that a message began, and of the others. One that has used all that it got for 100 ms, mostly in the others, is not driven. Nothing of that is saved or changes an output.

**Limit.** A loop in which nearly every step begins with a message still counts as driven, and waits the 5 s.

**Tests.** `TestBusyCellsThatGetMessagesDoNotHoldUpTheHashes` and `TestOnlyACellThatComputesOfItsOwnAccordSpins`.

# A lagging node denied a file that the log names

**How it showed.** One node showed a log's entry that names a lost file. Another, asked for that file just afterwards, said that the job never had it. By the code, a reader could likewise be refused a file that a script had just shared.

**Found by.** CI, on a crowded machine. It came again in one of 20 repeats.

**Cause.** Both answers rest on what a log lacks, and a log ends at the last epoch that its node knows to be verified.

**Fix.** One function reads the log for both, and then follows it up to the present epoch.

**Test.** `TestAFileThatALogNamesReadsAsLostAndNotAsUnknown`, unchanged.

**Cost and limit.** Such a refusal takes a query and a few epochs more. If the hashes stand still for 3 s, the node answers by what it has.

# A script's record and pipes counted against no limit

- **Found by** reading.
- **How it showed.** Under `--memory 55M`, a script that filled 400 sockets succeeded, as did one that emitted 20,000 long values.
- **Cause.** Only processes, files and open requests counted.
- **Fix.** So do outcomes, entries, and what is unread in pipes and sockets. Entries count from the first start, though only a resume holds them, so that a crash does not decide whether a script fits.
- **Test.** `test_a_script_that_cannot_finish_fails_and_says_why`
- **Cost.** A request takes 0.6 to 2.7 KB of the limit, beside its answer. Where a runner may not copy a script's descriptors, each pipe or socket counts as 64 KiB.
- **Limit.** Descriptors that are on their way through a socket, System V's memory, and the records of helpers and of a continued job do not count.

# Another job's window decided who was refunded

**How it showed.** In random calendars under semantics 3, deleting one fault changed whether a job that had long ended joined a later restart of an agent.

**Found by.** The test of containment in random calendars.

**Cause.** A device remembers its past windows for ten seconds, but let them go only when another expired. Whether one did could depend on a fault.

**Fix.** A refund looks only at those of the last ten seconds. That loses nothing: an agent that is silent for five has its windows made good then.

**Test.** `TestALaterWindowDoesNotDecideWhetherAnEarlierOneIsMadeGood`.

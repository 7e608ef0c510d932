# An ended job's services went unheard

**How it showed.** On 09fbddb7, `reprise send --reply --request-id a` printed a service's reply, and the job ended. After the upgrade, the same command found no reply. `ReadReplies` had left it out, and reported success.

**Found by.** A second reading, on a real upgrade. No release had it.

**Cause.** The gateway took a job's services from its description. The grid adds them there at admission and at the switch to semantics 4, but it has dropped an ended job's links by then.

**Fix.** For a job that has links and lists no services, the gateway reads them from the job's start in the journal.

**Test.** `TestTheServicesOfAJobThatEndedUnderAnEarlierReleaseAreHeard`.

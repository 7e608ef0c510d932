# `why` knew only two kinds of fault

**How it showed.** For a job that a recovery, a faulty worker or a worker's lack of memory had ended, `reprise why JOB` failed with
"the control lane has no input behind a decision". If another owner's job came first in the fault's scope, it said that the fault
"arose in a job of the same group".

**Found by.** A review of the code.

**Cause.** It took every fault without a device for a program's, and looked for the escalation. The other kinds came later.

**Fix.** It follows only a program's fault. Any other ends the chain, with its own words.

**Test.** `TestWhyExplainsAnEndThatNoDeviceOrProgramCaused`.

**Cost.** None known.

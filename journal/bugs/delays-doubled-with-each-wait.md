# A request for a domain that was down looked again ever later

**How it showed.** A story's request left its failed device at 18 s instead of 17, after an unrelated change had shifted the random delays.

**Found by.** `TestADomainRequestLeavesADeviceThatStaysDown`.

**Cause.** Each wait was as long as all the time so far, with the answers' delays. So an early delay doubled with every later wait.

**Fix.** From semantics 5, the later looks come at set times: once it has waited 3.75, 7.5, 15, 30 and 60 s.

**Cost.** About one more request. A device's return is still found only at the next look.

# Refused calls froze a service

**How it showed.** Under a flood of large calls, a service took no step for over a minute, and stayed still long after the caller had ended.

**Found by.** A tester, on the running system.

**Cause.** A call is decoded, at the service's cost, before its size is known. A cell takes inputs even when it has no fuel, so its debt grew with each refusal. No process ran, so the mailbox stayed full.

**Fix.** In semantics 3 a cell gets back the fuel that a refused call or client message cost it (`RefundsRefusals`).
Refusing without decoding while in debt would have turned away calls that fit.

**Cost.** A worker does that decoding as before, and now runs the service's processes as well. Only the callers' own fuel and pace bound it.

**Test.** `TestRefusedCallsDoNotFreezeAService`.

**In semantics 4.** With a whole cluster on four cores, that fix cut the longest pause from 68 s to 12 s. The calls that fitted were still paid for at once, and the debt
was paid at the service's ceiling of 10 millicores. Now [a refused call is not decoded, and any other is paid for when it is taken](../pricing-messages.md).
See `TestAcceptedCallsDoNotPauseASlowedService`. On real processes and four cores, three callers flooded a service for 14 s, and none of its sleeps of 0.1 s took over 0.12 s.

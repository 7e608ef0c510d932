# Refused calls froze a service

**How it showed.** Under a flood of large calls, a service took no step for over a minute, and stayed still long after the caller had ended.

**Found by.** A tester, on the running system.

**Cause.** A call is decoded, at the service's cost, before its size is known. A cell takes inputs even when it has no fuel, so its debt grew with each refusal. No process ran, so the mailbox stayed full.

**Fix.** In semantics 3 a cell gets back the fuel that a refused call or client message cost it (`RefundsRefusals`).
Refusing without decoding while in debt would have turned away calls that fit.

**Cost.** A worker does that decoding as before, and now runs the service's processes as well. Only the callers' own fuel and pace bound it.

**Test.** `TestRefusedCallsDoNotFreezeAService`.

**Still open.** With a whole cluster on four cores, the flood that first showed this left the workers 8 s behind, and the longest pause fell from 68 s to 12 s, not to nothing.
That is a debt, and not only the workers' lag: in a repeat, no step ran for 13.5 s of logical time, while refusals went on.
The calls that fit are still decoded at the service's cost, a mailbox's worth at once. Decoding the refused ones keeps the workers short of cores,
so they lower the service's ceiling, there to 10 millicores, and the debt is paid at that pace. The mailbox's room bounds it.
`TestAcceptedCallsDoNotPauseASlowedService` shows it, and that neither the calls nor the ceiling do it alone. No fix was tried.

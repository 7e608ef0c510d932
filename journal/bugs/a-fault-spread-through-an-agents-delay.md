# A fault spread through an agent's delay

Fixed before any release had it. Found by reading.

**What happened.** The grid [measures an agent's delay](the-benchmark-misses-a-lost-window.md#short-jobs), and places `movable` windows on all of its devices by that. It measured only by confirmations that opened closed time.
So a fault that ended a job while its device ran could move a stranger's window on another device, to which no exposure path leads. The second containment test then reported a breach.

| Option | Verdict |
|---|---|
| Make the agent an exposure path | Nearly every fault would excuse all of a provider's jobs. |
| Keep a delay for each device | Each device would lose its own round of windows before it got more notice. |
| **The agent marks the confirmations that it was asked for** | Chosen. The delay then follows from the agent's inputs alone, which no job's request changes the meaning of. |

**Limit.** A fault can still be the occasion on which an agent is asked, and so shows a delay that it had anyway. The containment tests keep that input, like all others.

**Test.** `TestAnAgentsDelayIsNoPathForAFault`.

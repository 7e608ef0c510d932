# Two checks asked too much of an agent

Fresh seeds found both.

## Replies to a dead agent

**How it showed.** In seed 2701100706040, six replies never came to their agent.

**Cause.** Its machine was killed at 1.97 s, the replies passed at 2.2 s, and the jobs ended before a standby took over. An agent's death excuses it, but the check noted that only when the next incarnation started.

**Fix.** It notes the death itself. `TestOnlyItsDeathExcusesAHolderFromItsReplies` shows that a pause is still no excuse.

## A jump that no agent has heard of

**How it showed.** In seed 2701100705789, a command was said to start 0.66 s after its window.

**Cause.** All journal nodes restarted within 0.2 s, with wrong clocks, so logical time went on from a second after the last seal. That was 0.8 s ahead of true time.
The agent started the command at its window's very start, by its own time and within its lease, 60 ms before it heard of that seal. The check took the seal's time.

**Fix.** For one lease after a majority's restart, the check leaves out a jump ahead of true time. `TestOnlyAStartsJumpIsNewsToAgentsAndOnlyForALease` pins both conditions.
The product could meet the old check only if every start waited out a lease before its first seal, as a start cannot tell clocks that are ahead from a stop.

**What it hid.** Such a jump also [shortened a successor's wait](a-leap-of-time-let-two-agents-drive-one-device.md), which was a bug of the product. Its fix leaves the excuse needed: an agent that has not heard of a jump still goes by its own time.
It harms no other job, since that agent also opens the next window.

# A test listened before its gap was whole

**How it showed.** `TestWhatTheTailLacksComesFromTheLogsInOrder` failed once on a busy machine: "after reply 5 of 12: unavailable: some replies may not have reached this node".

**Found by.** A full run of the checks.

**Cause.** The test's. Replies 4 to 6 are large, and go without their payloads to a node where nobody listens. The test opened its stream as soon as the node lacked one of them. If another was still on its way, the stream ended, as it must: the logs fill only what is lacking when it opens, and a client listens again with its cursor. No reply was lost or out of order.

Copies ran side by side on four cores, with a print at each of the four places that give this error. It came in 2 of 360 runs, and in 6 of 770 at 00ee13eb, two of those at the first node. All eight times, reply 5 or 6 had come without its payload.

**Wrong guess.** That [quiet gateways](../paying-for-messages.md) were to blame. 00ee13eb has none, and the failed run was over before a gateway can turn quiet.

**Fix.** The test first waits until both nodes have heard of the last large reply, without listening at either. Its messages, limits and demands are the same. The error then came in none of 427 runs, where about three were to be expected.

**Untraced.** Two of those 427 runs, with 20 copies and a linter on the four cores, ended with another error: the node had not heard from a majority. Starvation is likely, but was not shown.

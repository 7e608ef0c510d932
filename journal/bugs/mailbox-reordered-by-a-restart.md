# A restart reordered a mailbox

**How it showed.** After a restart under `strategy="all"`, a child's `exit` was delivered before the message that it had sent earlier.

**Found by.** A review of the second release's code.

**Cause.** A `recv(kind=...)` had been given the later message but had not woken, and the restart put that at the front.

**Fix.** In semantics 3 a `recv` counts the messages that it passes over, and the restart puts its message behind that many.

**Test.** `TestARestartKeepsTheMailboxInOrder`.

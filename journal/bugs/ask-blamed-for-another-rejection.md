# `ask` was blamed for another message's rejection

**How it showed.** `send_all` overflowed a mailbox. Three seconds later `ask(5)` was delivered, but raised `mailbox_full` and advised to send again, which doubled its effect.

**Found by.** A tester, on the running system.

**Cause.** A rejection names only the sender and the tag, and `ask` read the log from the epoch of the message before it.

**Fix.** A question shares no epoch with plain messages, or with a question that returned an older reply. A rejection on arrival counts only in the question's own epochs. One that comes later, as when a process ends, cannot be placed: if the connection has sent other messages, the error says that it may be one of those. A new address for each question would be exact, but programs would see another `origin`.

**Test.** `python/tests/test_rejections.py`, such as `test_ask_is_not_blamed_for_an_earlier_message`.

**Cost.** Each change between `send` and `ask` on a connection waits for the next epoch, up to 10 ms. Answered questions still share epochs, which left [one more case](ask-blamed-after-a-spare-reply.md).

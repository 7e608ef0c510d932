# A refusal made Python's sender misjudge its messages

**How it showed.** A send was saved but unanswered, the next met `not_found`, and a later one was confirmed and never delivered. A send that met `permission_denied` took effect later.
Of several sends that raised `Unavailable`, only the first request was repeated.

**Found by.** An independent tester (a model).

**Cause.** The sender kept one request in doubt, and judged it by its last error's code, which says nothing of earlier attempts.

**Fix.** It keeps every unfinished send whole, and saves those before the next. A refusal after an attempt of unknown fate raises `Unavailable`. Any other withdraws the send, and the sender takes
a new session, so that no number serves two messages. Go's sessions already keep a failed message's number for it alone, and repeat nothing unasked.

**Test.** `test_every_send_but_a_refused_one_is_saved_whole_once_and_in_order`.

# Streams that kept breaking only repeated themselves

This was never released, and lost nothing.

**How it showed.** In one of two full runs of the checks, a Python `ask` timed out in a test that breaks every stream at its second response with replies.

**Cause.** A cursor moves by whole epochs, and a response has one address. One epoch had replies to two addresses, so each new stream sent the first again, and broke before the second.
The test mostly passed because gateways judge a service's replies side by side, which sometimes changes their order.

**Fix.** A request may list the replies that have come past its cursor, and the gateway leaves those out. Both clients list the last of each response.

**Test.** `test_streams_that_keep_breaking_get_through_one_epochs_replies` has no service, and failed before the fix. The first test is unchanged.

# Python gave up at a busy proxy

**How it showed.** A proxy's 429, or its 503 with a JSON body, raised `ApiError` at once. The Go client tries again.

**Found by.** A review of the client against the Connect protocol, with a mock proxy.

**Cause.** Any JSON body passed for a node's error, and only statuses from 500 counted as passing trouble.

**Fix.** A body is a node's only if it has one of Connect's codes. Otherwise 429 and every status from 500 mean `unavailable`.

**Test.** `test_a_busy_proxy_is_tried_again`.

# A Go session misses the direct replies of another researcher's service

**How it shows.** Ada's job passes her client's address to Bob's service, which is shared with her, and replies straight to it. `reprise send --reply` times out, though the reply is in the service's log.
The last release prints it. So does this one if the service is her own.

**Found by.** A tester of the fix for [a repeated send's first reply](a-repeated-send-printed-a-later-reply.md), on the running system.

**Cause.** From semantics 3, nodes [push no reply](python-reply-from-another-part.md) of another researcher's job that the session has not written to. A Go session reads the logs only while none of its streams is whole.

**Open.** It would have to read the services' logs at each silence, as Python does. Meanwhile the service can answer its caller, which replies to the client.

**Test.** `TestASharedServicesDirectReplyReachesASession` is expected to fail.

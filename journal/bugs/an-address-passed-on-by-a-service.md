# A call and its retry differ if a service passes the address on (open)

**How it shows.** The asked part gives a message's `origin` to a service, which gives it to another part. That part replies, and the asked part replies later.
The first `Send` with `wait_ms` can return the later reply, and its retry returns the earlier. By the code, a device can carry the address in the same way.

**Cause.** A copy [calls a reply doubtful](a-later-reply-for-a-lost-one.md) only if its part has written to another part of the same job since the question.

**What would fix it.** Calls and commands could count as such writing in a job of several parts. Its replies would then wait to be verified.

**Test.** `TestACallAndItsRetryAgreeThoughAServicePassedTheAddressOn` is expected to fail.

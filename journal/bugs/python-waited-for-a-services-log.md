# A Python connection waited for a service's log

**How it showed.** A job called a busy service, whose records were no longer cached. The job's own replies were pushed within half a second, but `ask` took up to 24 s, or timed out again and again.
Also, a service that was shared after a connection had first tried its log stayed closed to that connection, so its direct replies never came. No release has either bug.

**Found by.** A tester of the fix for [replies from another part](python-reply-from-another-part.md), on the running system.

**Cause.** After a quarter of a second of silence, a connection reads the logs of the job's services and other parts. It waited for them until the caller's deadline, and takes no push meanwhile. It also remembered a refusal for good.

**Fix.** Such a log gets as long as the silence has lasted, and at least a second. One that did not answer is tried again only after 2 s of silence. A refusal is not remembered.

**Tests.** `test_a_services_log_that_is_slow_to_derive_holds_up_no_pushed_reply`, `test_a_called_service_is_heard_though_it_is_not_shared`.

**Cost.** While that log is slow, a reply that takes over 2 s can still take about twice as long, and one that was not pushed comes after more tries. A closed log costs a refused request at each look.

# A reply from another part made a Python connection drop replies

- **Showed.** A part passed a message's origin to another part, or to a service, which replied. The connection then dropped later replies in silence, and `ask` timed out. The last release does so too.
- **Found by.** A tester of the fix for [an address passed on by a service](an-address-passed-on-by-a-service.md), on the running system.
- **Cause.** Each part numbers its own replies, but a connection kept one last number for all. It also read only its own part's replies from the log.
- **Fix.** It keeps a number for each part and job, and a second place in the log for the job's other parts. That place moves only as it is read, so a wait with a deadline or a push reads only some of what is left.
- **Test.** `test_each_parts_replies_come_once_and_in_order_whichever_are_pushed`, `test_a_services_reply_hides_none_of_the_jobs`.
- **Cost and limits.** For a job of several parts, a silence costs a second read of the log. `Status` has `parts`. What a service replies straight to a client is in the service's log,
  which that client may not read, so it comes only if it is pushed.

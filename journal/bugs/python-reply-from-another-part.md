# A reply from another part made a Python connection drop replies

- **Showed.** A part passed a message's origin to another part, or to a service, which replied. The connection then dropped later replies in silence, and `ask` timed out. The last release does so too.
- **Found by.** A tester of the fix for [an address passed on by a service](an-address-passed-on-by-a-service.md), on the running system.
- **Cause.** Each part numbers its own replies, but a connection kept one last number for all. It also read only its own part's replies from the log.
- **Fix.** It keeps a number for each part and job, and a second place in the log for the job's other parts. That place moves only as it is read, so a wait with a deadline or a push reads only some of what is left.
- **Found later.** What a service replied straight to a client came only if it was pushed, to a connection and to a Go session alike. Nodes push only the replies of the client's own jobs and of those that it has written to, whose logs
  it may read. Both now find the services that the job has called, and that those have, in the `sent` records, and read their logs too. A service is always older than its callers, which tells a call from an answer.
- **Test.** `test_a_services_replies_come_once_and_in_order_whichever_are_pushed`, `TestAServicesReplyThatBothStreamsMissedIsReadFromItsLog`, `test_each_parts_replies_come_once_and_in_order_whichever_are_pushed`, `test_a_services_reply_hides_none_of_the_jobs`.
- **Cost.** For a job of several parts or with links, a silence costs a connection a second read of the log, and one of each service's. A service's reply behind a gap waits until its epoch is verified. `Status` has `parts` and `links`.
  A Go session that has lost both streams also reads each job that it has asked, and if that has links, its log from the first question until all have been called.
- **Found last.** An address can also travel up, in a service's answer, or outside the cluster, in another job's arguments. Such a job's reply was pushed if the client's user owned it, and was lost in silence if the push was.
  A client now [hears a fixed set of jobs](../who-is-heard.md), by push and by log alike, and can name such a job: `test_a_callers_reply_to_its_services_client_comes_exactly_if_the_caller_is_named`. The gateway works that set out, so the clients no longer search for services.
- **What failed.** No record shows where an address has gone: a `sent` record has no payload unless it is a reply, and a person can copy an address anywhere. So the only whole fix reads the log of each of the owner's jobs that has run meanwhile.
  A connection that did so at each silence got a reply whose address had gone by another job's arguments, with every push dropped. But it slowed ordinary use, with nothing lost. With 1,000 idle jobs, a reply that takes 1.0 s took a median of 3.8 s
  for one connection, and 32 s for each of 20 in one process (three questions each, on four cores). It was dropped.
  On paper, to read them only after a stream has broken moves that cost, for every connection at once, to each failover, and lets an unrelated job's damaged log end a Go session.
  To raise an error at a broken stream instead would tell the client, but would end every connection at each failover, which the released manual promises that it survives.
  A node could search for the client only with an index of replies by address. The journal holds digests of records and not the records, so it would have to read the same logs, or the digests would need a new field.

# A call got the reply to another job's message

- **Found by.** An independent tester (a model), on the running system.
- **Showed.** A job handed its clients' addresses to a service. A session that used `wait_ms` with both was given the service's reply to the job's message of the same number.
- **Cause.** A message's own address was made of its session, part and number, and each job's numbers count from 1.
- **Fix.** The address depends on the job too. A retry of a message that an earlier release saved takes a reply to the former address, if the journal shows that the message has it.
- **Test.** `TestACallGetsNoReplyThatIsMeantForAnotherJobsMessage`.
- **Cost and limits.** An address has 41 bits for this, so two jobs' ranges can meet, but only millions of messages or jobs apart.

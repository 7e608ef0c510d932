# Commands ran after they were cancelled

**How it showed.** In a booking, 10 to 35 commands began on the device after their outcomes had said `cancelled`. And after Ctrl-C, a script kept its device for half a minute. In both, slow commands followed quick ones.

**Found by.** An independent tester (a model). The first was a known limit.

**Cause.** A session [sends ahead](../lists-of-circuits.md#sending-ahead) as many commands as have lately finished. Only giving up the window could stop those, which a booking must not do, and which would cut off an interrupted script's running command.

**Fix.** Since semantics 7, a command may say that it `withdraws`. Its agent acts on that when it arrives, and fails every earlier command of the window that has not begun. A session sends one when it leaves a flight in a booking, or when its script is absent. In the second case it sends those commands again later.

| Rejected | Why |
|---|---|
| Send ahead only two seconds of shots | Nothing tells how long a command will take. |
| Answer a cancellation only once the flight has ended | The outcomes would be true, but the booking's time would still be spent. |
| A message of its own from the cell to the agent | It would need its own repetition, and its own place in a handover. A command has both. |

**Tests.** `TestAWithdrawalTakesBackOnlyTheEarlierCommandsThatHaveNotBegun`, `test_a_booking_withdraws_what_it_has_sent_ahead_for_a_batch_that_is_cancelled`.

**Cost.** The job's commands include the withdrawal, with an error. Before `finalize`, or with the last release's agent, the commands still run. One that has begun always runs on.

# Waiting calls destroyed a service's results

**How it showed.** While a caller kept a service's mailbox full, nearly every `run` of the service ended with `mailbox_full`, though the device had run it and charged for it.
Shots, and the answers to the service's own calls, were lost likewise.

**Found by.** A tester, on the running system.

**Cause.** All messages from outside had one room. The place that a `recv` freed went to the next call before the result came.

**Fix.** In semantics 3, waiting calls and client messages take none of the room for results, answers and messages between parts (`LeavesRoomForResults`).
Their own room is as it was: keeping a share of it back would have refused bursts that a service used to absorb.

**Cost.** Waiting messages of both sorts together can take as much as the memory limit, on top of it.

**Test.** `TestWaitingCallsLeaveRoomForResults` and `TestWaitingCallsLeaveRoomForAnswers`.

# One busy lane refused a researcher's messages to all

**How it showed.** After one lane had refused a request of messages, that gateway turned away all of the researcher's for 250 ms, unread. That included those for idle lanes, and repeats of saved ones. Each retry could renew it.

**Found by.** An independent reader (a model).

**Cause.** A lane's refusal set the same timer as a researcher's rate does.

**Fix.** A gateway does not remember a lane's refusal of messages. The lane refuses the next request too if it must, and answers a repeat as saved.
To remember it for each lane would have saved one offer, after the request was decoded, and would still have refused repeats.

**Test.** `TestOneLanesRefusalTurnsAwayNoOtherMessage`.

**Cost.** A flood that ignores its times to retry is decoded, and its first piece is offered. Its rate bounds that, and [its connection stops being read](../backing-up-floods.md). A refusal for the rate still comes unread, and says that a repeat's outcome is unknown.
In four of the audit's stampedes of messages on three crowded cores, lanes refused 12,700 requests where they had refused 1,500. Others' longest stalls were 2,004, 598, 565 and 503 ms, against 1,474, 534, 549 and 656. That is one run of each, and runs there differ by more.

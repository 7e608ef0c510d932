# A script that had just been interrupted read as running

**How it showed.** While the disk took 2 s to sync, `test_a_dead_script_reads_interrupted_everywhere_until_it_is_resumed` failed. `reprise run` had said that the job was interrupted, and its status then said `running`.

**Cause, by reading.** A script's state comes from its verified log. A status waits half a second for the present epoch's hash, and then goes by what it has.

**Fix.** `reprise run` returns only once the status agrees, within the 3 s that it already allowed for its last message.

**What was left.** If [the job's own log](a-neighbour-kept-an-interrupted-script-running.md) lagged for longer, a status still showed the earlier state as a fact. Waiting without bound would make `status` hang while a lane is down.
So a job is now `unconfirmed` unless a look has read its log [up to the moment of the question](a-status-was-confirmed-by-an-earlier-look.md). That is a flag, since released Python clients fail on a word for a state that they do not know.

**Test.** The same, unchanged; its failure was not reproduced. `TestAScriptsStateIsNotConfirmedWithoutALookAtItsLog` holds up the look.

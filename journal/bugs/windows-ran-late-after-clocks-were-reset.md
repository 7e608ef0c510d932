# Windows ran late after a power cut had set the clocks back

**How it showed.** The cluster went on from its last epoch, and devices ran the windows that had passed during the stop. They went on doing so for 30 s or more after the clocks were set right.

**Found by.** The simulator, seed 2701098956.

**Cause.** Only clocks that were ahead kept a start in doubt.

**Fix.** Clocks that are over 5 s behind do too, for 30 s. If they are set right by then, a stop of up to five minutes is jumped over at once, and devices stay idle until the jump over a longer one.

Clocks that are over 30 days behind keep it in doubt until they are set, or an operator runs `reprise cluster accept-clocks`. No start believes so long a stop, so only a founding or an operator can have put the last seal that far ahead.

**Tests.** `TestNoWindowRunsLateAfterAStartWithClocksThatAreBehind` and `TestClocksThatAPowerCutHasSetBackLetNoWindowRunLate`.

**Cost.** Where logical time is itself ahead, each start of the whole cluster idles the devices for 30 s. If it is over 30 days ahead, the first such start needs the operator's word.

**Limit.** Clocks that stay behind for longer, by less than 30 days, look just like that case, so windows then run late.

# One clock that is behind let windows run late after a long stop

**How it showed.** A cluster started after a stop of an hour, with bookings in it. One of its three journal nodes went down before logical time had jumped, and another's clock was behind by that hour or more.
Some 15 s later the devices ran the old windows, [an hour late](windows-run-late-after-a-stop.md). `reprise cluster` called the right clocks wrong.

**Found by.** A tester of the fix for [a clock that idled every device](one-wrong-clock-idled-devices.md), on the running system. Without that fix the devices stay idle.

**Cause.** With that fix, the earlier clock ended the doubt once no majority had agreed for 10 s. But two clocks cannot say which is wrong: if the earlier one reads the time of the stop,
they read the same as after a brief stop with the other clock ahead.

**Fix.** That fix is undone.

**Test.** `TestOneClockThatIsBehindLetsNoWindowRunLate`.

**Cost.** The other bug needed another fix.

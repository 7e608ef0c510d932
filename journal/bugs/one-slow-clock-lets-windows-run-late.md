# One clock that is behind lets windows run late after a long stop

**How it shows.** A cluster started after a stop of an hour, with bookings in it. One of its three journal nodes went down before logical time had jumped, and another's clock was behind by that hour or more.
Some 15 s later the devices ran the old windows, [an hour late](windows-run-late-after-a-stop.md). `reprise cluster` called the right clocks wrong.

**Found by.** A tester of the fix for [a clock that idled every device](one-wrong-clock-idled-devices.md), on the running system. Without that fix the devices stay idle.

**Cause.** Once no majority has agreed for 10 s, the earlier clock ends the doubt.

**Open.** Two clocks cannot say which is wrong. If the earlier one reads the time of the stop, they read the same as after a brief stop with the other clock ahead, where the devices should run.
It lasts until the clock is set right, or the third node is back, and time has jumped.

**Test.** `TestOneClockThatIsBehindLetsNoWindowRunLate` is expected to fail.

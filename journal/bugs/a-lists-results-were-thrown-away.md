# Results that came in time were thrown away

**How it showed.** A vendor's job of 200 circuits was fetched 2 s before its window ended, and about half got `window_ended`. So did nine of ten after an agent's pause across that end. Sessions paid for them again.
And after an agent was not heard for 5 s, commands that had run were failed before their results arrived.

**Found by.** Independent testers (models).

**Cause.** A list's results waited for their commands' turns, and each got its time when it was passed on. In the last case the agent had forgotten windows that it had run, so its report of the lapse left them out, and the grid called them missed.

**Fix.** A result counts from when its call returned, and the Python kit says so before it writes any shots. One task answers the whole list. If its window ends or is revoked meanwhile, it begins no more work, but the window closes only once it has finished, or has been silent for 10 s.
An agent forgets no window while the grid takes it for quiet.

**Tests.** `TestAWindowWaitsForAllThatItsDeviceHasReturned`, `TestACommandThatWasBegunWithAnotherIsNotStartedAgain`, `TestALapseNamesTheWindowsThatRanWhileTheAgentWasNotHeard`.

**Cost.** The device's next window waits while the results are passed on, and is refunded that time.

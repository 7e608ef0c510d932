# The shots that were said to fit did not

- **Showed.** A refusal named 3,000 shots for a window of 3 s, and those then used up the window and failed.
- **Cause.** The advice left no time for the command to start.
- **Fix.** It leaves a tenth of the window spare.
- **Test.** `TestACommandLongerThanItsWindowSpendsNoTime`.
- **Cost and limits.** A command that needs between nine tenths and all of its window is still tried, since it often succeeds.
- **Open.** So is one that is longer than what is left of its booking. It uses that up and fails, and so do the commands behind it.
  `test_a_command_longer_than_the_rest_of_its_booking_spends_nothing` is expected to fail.

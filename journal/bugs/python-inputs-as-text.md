# A session read an input of bits as a decimal number

- **Showed.** `{"s": "0110"}` became one hundred and ten, and whole numbers over 2^53 were rounded.
- **Found by.** An earlier review, test or check. Which is not on record.
- **Cause.** Every input went through `float`.
- **Fix.** Text, and whole numbers that a float cannot hold, are refused.
  Every device also refuses an input of `None`, which it had read as 0.
- **Test.** `TestAnInputOfNoneIsRefused`, `test_bad_commands_are_refused_before_they_are_sent`.

# An outcome with gaps read as sound

- **Found by.** python/tests/
- **Showed.** A sweep whose replies were skipped came back `ok`, with its later rows shifted.
- **Cause.** The client joined whatever had come, without looking at the numbers.
- **Fix.** A sound outcome says how many rows, parts and shots went before it. The client fails it as `incomplete` if it has fewer, and keeps no row or shot after a gap.
- **Test.** `test_an_outcome_that_lacks_any_reply_fails`.

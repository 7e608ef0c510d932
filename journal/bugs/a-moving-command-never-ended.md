# A command that kept moving never ended

- **Found by.** python/tests/
- **Showed.** A long streamed command on devices that often failed started from shot 0 twenty times, and paid for four times its shots.
- **Cause.** Any shot reset the count of tries, although a move then threw the shots away.
- **Fix.** A command, or a sweep's row, fails when it would start for the fourth time.
- **Test.** `test_a_command_that_keeps_losing_its_shots_to_moves_is_given_up`.

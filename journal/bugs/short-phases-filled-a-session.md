# Waiting shots filled a session

**How it showed.** `test_shots_that_come_faster_than_a_session_takes_them_go_on_in_pieces` failed once: the session of 16 MiB ran out of memory as it took a shot.

**Found by.** CI. A tester, on the running system, then met it at 8 to 64 MiB with a provider's own shots.

**Cause.** The mailbox may fill half of a session's memory, and nothing kept the rest within the other half. Memory is checked only now and then, so it seldom showed.

- Shots waited until their JSON filled a reply of 500 kB. A byte of JSON can take 32 as a value, so those could take 16 MB.
- A command that was to run again kept its waiting shots, and 256 commands run in one round.
- The test for floats made a list as long as the shot, and the door kept the last commands that it had passed on.

**Fix.** A shot counts for the most memory that it can take, and a command's shots are sent when its piece ends. Both copies are gone.
A stream thus needs half of the memory for the mailbox, 1 MB for waiting shots and their reply, and one shot with its JSON, besides the commands.

**Tests.** `test_shots_with_short_json_do_not_fill_their_session`, `test_commands_that_are_to_run_again_keep_no_shots_in_their_session`.

**Cost.** Shots come in more replies: one for about 6,000 short strings of bits, or for 16 kB of JSON if they are neither bits nor floats.

**What failed.** The first fix counted 25 bytes for each phase. That missed nested phases, a provider's own shots, and the commands that run again.

**In semantics 4.** At 4 MiB, a shot of 130,000 small numbers could still end the session beside a command of 1 MB, and so could a command of 1.4 MB by itself.
Such a shot is now [priced](../pricing-messages.md), and fails its command. `submit` refuses a command of over a quarter of the memory, since a running one is held three times.
See `test_shots_of_nearly_half_the_memory_do_not_end_their_session` and the test after it.

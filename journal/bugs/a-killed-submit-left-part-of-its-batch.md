# A killed `submit` left part of its batch running

- **Found by.** python/tests/
- **Showed.** A process died while it submitted 600 circuits. Fifty ran, in a batch that never ended. A batch whose last message was unreadable ran in part too.
- **Cause.** The session's door passed on each message as it came, and only a living client cancelled a part.
- **Fix.** The door keeps a batch's messages until it has the last, and none after a gap. It drops them when they are cancelled, or when another batch comes after a minute of silence. A client that is still there then sends all again.
- **Test.** `test_a_submit_that_is_cut_off_leaves_no_part_of_a_batch_to_run`.
- **Cost and limits.** A large batch's first command starts only once all of it has arrived.

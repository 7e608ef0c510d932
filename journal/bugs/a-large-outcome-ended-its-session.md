# A large outcome ended its session

**How it showed.** A provider's outcome of under 15 MiB failed the session's job, with all its other commands: 1,800 samples of 4,096 spins, or one sample of 400,000 floats.

**Found by.** A tester, on the running system. The author of the fix found that samples of uneven size, and streamed shots of about 4 MB or with nested `phases`, did the same.

**Cause.** The session encoded the whole outcome to measure it, which can pass the fuel of one operation. It then cut it into equal numbers of entries, and a part could be too large for a reply. It took each element of `phases` for one number.

**Fix.** It counts elements before it encodes. Parts are cut by their measured size, and each has a step of its own. An entry or a shot that fits in no reply fails only its command, with `limit`. Nested phases are measured.

**Tests.** `test_no_large_outcome_ends_its_session`, `test_shots_of_nested_phases_do_not_end_their_session`, `test_large_shots_do_not_end_their_session`.

**Cost and limits.** An outcome of 12 MB took 3.5 to 4.7 s through a session, against 2.7 to 3.4 before, in four runs each. 3,000 small commands took 5 s either way. One sample of over 4 MB can be read only with `job.commands()`.

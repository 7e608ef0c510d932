# A session returned one piece of a command as the whole

**How it showed.** A provider's device returned counts and no single shots. A streamed command of 4,000 shots in a window of 2 s was ok with 225. Unstreamed, every key but `counts` and `samples` held only the last piece. A streamed shot lost all but its `bits` or `phases`.

**Found by.** A tester, on the running system. The author of the fix found that a streamed command's own counts were replaced or dropped, and that a large `counts` list or `samples` dict was garbled even in one piece.

**Cause.** `session.star` assumed the outcomes and shots of the simulated devices, though a provider's may be any JSON.

**Fix.** A piece that succeeds without single shots counts for all that it was asked. Pieces are joined only by the documented meanings: whole-number `counts` add up, a list of `samples` is extended, and `phases` is the last. Any other entry fails the command with `limit` and its name, after the first piece. To extend every list of the right length, or to keep what is equal in all pieces, would be a guess. Qiskit reads only counts, so it asks the session to drop the rest of a piece. A command of one piece keeps its outcome as it is. A shot with more keys stays a dict. More shots than were asked for are an error.

**Test.** `python/tests/test_outcomes.py`, such as `test_pieces_without_single_shots_are_joined`.

**Cost.** A command whose outcome has keys of its own fails if it is split, or if it is streamed and a window's end cuts it; in that case its shots stay in the outcome. A streamed command of one piece sends its counts beside its shots.

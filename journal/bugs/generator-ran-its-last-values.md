# A generator's commands all ran its last values

**How it showed.** A generator changed a list in one analog dict and yielded it again. Every command ran with the last values.

**Found by.** A tester, on the running system. The author of the fix found the same for labels, circuits, metadata and the arrays of pubs.

**Cause.** All were collected before any was encoded, and copies were shallow.

**Fix.** Each is encoded or copied before the next is taken.

**Test.** The tests of generators in `python/tests/test_reuse.py`, such as `test_a_generator_may_reuse_its_dicts`.

**Cost.** A command is encoded and decoded once more.

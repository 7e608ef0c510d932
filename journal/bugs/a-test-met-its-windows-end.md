# A test met its window's end

**How it showed.** `test_shots_of_a_phase_and_a_trace_do_not_end_their_session` got 50 shots for 30, at a load of 106 on 32 cores.

**Found by.** A run of the tests.

**Cause.** Most likely, its window of 2 s ended. The session then asks for the rest, and the test's device gives all its shots whatever is asked. Only commands that are to be split need so short a window.

**Fix.** The others have 60 s.

**Test.** The same.

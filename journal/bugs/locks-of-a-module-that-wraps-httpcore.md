# The Python client can replace another module's `Lock` (open)

**How it shows.** A module wraps the constructor of one of httpcore's pools or connections before `reprise` is imported. If it has a global named `Lock` or `ThreadLock`, that becomes
`threading.Lock`. That class of httpcore keeps its own lock, which an interrupt can leave held. No library is known to do this.

**Cause.** The client finds httpcore's private modules through the globals of those constructors.

**State.** Open. Import `reprise` first.

**Test.** `test_the_locks_of_a_module_that_wraps_httpcore_are_left_alone`, expected to fail.

# No Python session ran under semantics 1

**How it showed.** On a cluster that still followed the first release's rules, every session, booking and Qiskit run failed with `undefined: refresh`. With that mended, streamed shots never came. The last release's package works there.

**Found by.** A tester of the fix for [an early end of a window](an-early-end-let-commands-overtake.md), on the running system.

**Cause.** The session's program had begun to call `refresh`, which semantics 1 lacks. It also books in a process of its own, and semantics 1 sends shots to that process even once it has ended. No test ran the package under those rules.

**Fix.** If the cluster refuses that name, the client adds a `refresh` that returns its window, since none moves or ends early there. Each booking names the session as the receiver of its shots.

**Test.** `test_sessions_run_and_stream_under_the_first_semantics`.

**Cost.** Under semantics 1, opening a session takes one more call.

# Ctrl-C during `result()` dropped a reply

- **Showed.** The next `result()` returned too few shots as a success, or never returned.
- **Found by.** A tester of the second release, on the running system.
- **Cause.** A reply was counted as taken before it was stored.
- **Fix.** It is stored first, and storing the latest one again changes nothing. The path takes no lock that is written in Python.
- **Test.** `test_a_result_is_whole_wherever_its_first_wait_was_interrupted`, which interrupts at every line in turn.
- **Also.** About one interrupt in 3,000 during a call left a lock of httpcore held, and the client hung for good. Those locks are wrapped in
  Python, so the package [has a pool without any](locks-of-a-module-that-wraps-httpcore.md). `test_an_interrupt_leaves_no_lock_of_the_connections_held`.
- **Also.** An interrupted `submit` of a large batch left the part that was taken to run. That part is now cancelled.
  `test_an_interrupted_submit_leaves_no_part_of_a_batch_to_run`.
- **Cost and limits.** An interrupt between `receive` returning and the caller storing its value still loses that value, as with any
  function.

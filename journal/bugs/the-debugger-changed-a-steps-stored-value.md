# The debugger changed a step's stored value

**How it showed.** An independent tester (a model) stopped inside a step that stores a random number in a dict. Afterwards the dict had a new number, beside the recorded result, and the rerun differed from its record.

**Cause.** A step that ran only for the debugger got its recorded result, but kept its new changes.

**Fix.** Those are undone, and the recorded ones made. If the record lacks them, as for an array that is changed in place, the rerun names the variable.

**Test.** `test_what_such_a_step_stores_gives_way_to_what_it_stored_in_the_job`.

**Cost.** None.

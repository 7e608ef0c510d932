# Looking at a step's changes spoiled its dicts

**How it showed.** With no fault, a step left a dict's keys in another order, and a subclass's `__setitem__` ran again, which gave 5e12 for 5e6.

**Found by.** An independent tester (a model).

**Cause.** The fix that lets a resume skip a step which stores data undid and redid the changes on the live objects.

**Fix.** That is tried only for dicts that set items as `dict` does, and whose old keys are where they were. Any other step runs again.

**Test.** `test_a_step_leaves_dicts_as_plain_python_does`.

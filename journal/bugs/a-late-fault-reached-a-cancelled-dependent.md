# A late fault reached a cancelled dependent

**How it showed.** In seed 2701101016811, the second containment test found a job that changed outside the deleted fault's scope. It had been cancelled before that fault, and had never started.

**Cause.** A fault that comes after a job's end makes heirs of all that name the job as a source. That included a dependent which had ended while it still waited, and so had taken nothing.
In the run without the deleted fault, a member of its source lived long enough to meet such a late fault.

**Fix.** A job that ended in an earlier epoch than its source is no heir of that one's late faults. The rule is part of semantics 7.

**Test.** `TestALateFaultSparesADependentThatEndedBeforeItsSource`.

# An analog program's None was 0, and a short pulse had no effect

**How it showed.** `"k": None` uncoupled the oscillators, and a pulse of 0.008 between two steps changed nothing.

**Found by.** A tester of the second release.

**Cause.** JSON's null decodes as nothing, which left a zero. Steps were equal, whatever the schedules.

**Fix.** `None` for a whole key means its default, and inside a list is refused, as is an empty schedule. Steps end at every corner of a schedule.

**Tests.** `TestNoneIsNotZero` and `TestAPulseShorterThanAStepHasItsEffect`.

**Cost.** One more step for each corner.

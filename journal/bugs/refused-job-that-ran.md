# A job that was said to be refused ran

**How it showed.** Under semantics 1, `submit --no-freed-time` started the job and then failed with `already_exists`.

**Found by.** A tester of the second release.

**Cause.** The grid dropped the field, and the gateway took the difference for another submission with the same id.

**Fix.** A spec with a field that the rules in force lack is refused by name, before it is saved. Dropping the field would have let the job take
freed time after the switch. A retry is compared without the fields that its job's rules lacked, so it finds a job that an earlier release started.

**Test.** `TestASpecThatTheRulesCannotReadStartsNoJob`.

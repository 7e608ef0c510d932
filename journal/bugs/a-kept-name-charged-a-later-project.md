# A kept name charged a later project

**How it showed.** Someone who had logged in as `chem` before that project was set up could go on charging it.

**Found by.** An independent tester (a model). A fix had caused it.

**Cause.** Reserved names were checked only for newcomers.

**Fix.** Each login and renewal refuses a project's name to one who is not its member.

**Test.** `TestOnlyListedAnswersEndOrExtendALogin`.

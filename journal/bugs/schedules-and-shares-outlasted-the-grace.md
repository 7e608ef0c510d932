# Schedules, shares and quotas outlasted the grace

**How it showed.** While the identity provider was down, a login that it had not confirmed could make schedules, shares and quotas, which hold for good.

**Found by.** A reader of the issue (a model).

**Cause.** Only tokens and freed names were refused in the grace.

**Fix.** Those three are refused too. An independent tester (a model) showed that the first fix missed `submit --share` and `shares set`. Taking a share back is not.

**Test.** `TestNothingThatOutlastsTheGraceIsMadeInIt`.

# A missing UserInfo ended a login

**How it showed.** A few seconds of 404 from the provider's UserInfo ended a login for good.

**Found by.** An independent tester (a model). A fix had caused it.

**Cause.** Any failure that was no outage counted as a person without groups.

**Fix.** Only a refusal of the access token counts so. Another answer leaves the login as it is.

**Test.** `TestOnlyListedAnswersEndOrExtendALogin`.

# Unknown answers passed for outages or refusals

**How it showed.** An operator without groups kept her role while UserInfo answered 401, and made a lasting token. A reference to groups read as none. A refresh without an ID token, or an error about the client, ended a login.

**Found by.** An independent tester (a model).

**Cause.** Answers were sorted by what they were not.

**Fix.** Only listed answers refuse, and only listed failures earn grace. Others change nothing. A login in grace makes no token and frees no name.

**Test.** `TestOnlyListedAnswersEndOrExtendALogin` and `TestALoginLastsWhileItsProviderVouchesOrIsDown`.

# Another client's ID token logged in

**How it showed.** A token issued to a wiki, with Reprise among its audiences, gave a login.

**Found by.** An independent tester (a model).

**Cause.** The library does not check `azp`.

**Fix.** A token that has `azp`, or several audiences, must name this client there.

**Test.** `TestOnlyListedAnswersEndOrExtendALogin`.

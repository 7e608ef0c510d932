# A client secret hid the provider's answer

**How it showed.** With a `client_secret`, a removed person stayed logged in, and the device flow failed or slowed.

**Found by.** An independent tester (a model).

**Cause.** The OAuth library repeated any failed request with the secret elsewhere, and returned only the second error.

**Fix.** `signon.Ask` repeats a request only after an answer that may concern the secret.

**Test.** `TestOnlyListedAnswersEndOrExtendALogin`. It does not cover the device flow.

# A login in a browser got no refresh token

**How it showed.** OpenID Connect lets a provider ignore `offline_access` unless the request has `prompt=consent`. Such a login ended with its first hour.

**Found by.** An independent tester (a model).

**Cause.** The request lacked it.

**Fix.** It has it.

**Test.** `TestABrowserAsksForConsentToARefreshToken`.

# Python used a proxy for a host that was exempt

**How it showed.** With `NO_PROXY` set to `other,*`, `https://127.0.0.1` or `127.0.0.1/8`, calls to that host went through the proxy. The last release makes them directly.

**Found by.** A tester of the fix for [the locks of httpcore](locks-of-a-module-that-wraps-httpcore.md), on the running system.

**Cause.** The package's own pool reads the variable with urllib, which knows fewer forms than httpx.

**Fix.** It takes those forms too. httpx's reader is private.

**Found later.** A tester of this fix compared both readers, and found that `https://*.example.com` and `https://[::1]` were still missed. Wildcards and brackets are now read too.

**Test.** `test_a_host_is_exempt_however_httpx_lets_that_be_written`.

**Cost.** None.

# A late `cluster revoke` made a revoked key valid again

**Found by.** An independent tester (a model).

**How it showed.** One `revoke` waited for its new key to be copied, and a second revoked that key. When the first ended, the key was let in again.

**Cause.** The last request to arrive won, so that an earlier time could take back a mistake. No command offered that.

**Fix.** A revocation only grows. A mistaken one is mended by removing the node, and adding it under a new name.

**Tests.** `TestALateRevocationTakesNoneBack`.

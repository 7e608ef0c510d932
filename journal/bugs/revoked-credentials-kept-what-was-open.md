# A revoked key or token kept what it had open

**How it showed.** A revoked or removed journal node's key went on reading the whole journal through one open request. A revoked token went on following a log at a node that had lost its mesh links.

**Found by.** A tester of the second release.

**Cause.** A certificate was checked only as a request began. Tokens were loaded only when a new request came, and only a load that succeeded ended anything. On the mesh, the check was the writer's, so a link that was only read had none.

**Fix.** An open request checks its certificate twice a second, and every link has a goroutine for that. An open call keeps the tokens loaded, and ends with `unavailable` once they are 3 s old.

**Tests.** `TestWhatIsRevokedEndsEverywhereAndStaysEnded`, `TestANodeWithoutAMajorityEndsWhatTokensHaveOpen`, `TestOpenCallsEndWithoutNewsOfARevocation`. The audit keeps a read open across each revocation of a journal node's key, and a stream across that of researchers' and an operator's tokens. It also tries a removed node's key.

**Cost.** While lane 0 has no majority for 3 s, every stream ends, and clients resume it.

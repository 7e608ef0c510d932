# A node without a majority took two seconds to refuse

**How it showed.** It is to refuse within about a second. With two of three journal nodes killed, the third took from 1.1 to 2.0 s once it no longer trusted its tokens, as in the last release.
`reprise audit nodes --seed 703197305`, on overloaded cores, saw 2.8 s from a node that had just started.

**Found by.** A tester, on the running system.

**Cause.** A request waits for a load of the tokens that begins after it came. Loads run one at a time, and each takes a second to fail, so it sat through the rest of one and all of the next.

**Fix.** If the load that was under way fails, the request is refused once it has itself waited a second. Until then the next load may still let it in, so a majority that has just come back is not refused.
Requests that go by the last known tokens, such as the status, wait as before.

**Test.** `TestARequestDoesNotSitThroughTwoFailedLoads`.

**Cost.** If a majority comes back and takes over a second to answer, a request that came just before is refused, where it used to wait. The clients retry.

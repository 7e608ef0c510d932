# Answers that nobody read

**How it showed.** Journal nodes ran out of memory in five ways: unread pages without a token, one `Send` that waited for 3,000 large replies, a batch of cancels of a job with a large result, streams of replies that had stopped reading, and unread jobs.

**Found by.** A tester of the second release.

**Cause.** The door counted requests' bytes, and nothing that went the other way. The page and refusals did not pass it at all.

**Fix.** One account prices each caller's connections, requests, their bytes and unread answers, within two fifths of the node's memory. Past half of that, requests that have read nothing for 2 s are ended, the fullest first. Look-ups of single jobs take turns, and wait for room while jobs are large. Of requests that the door has not admitted, the node keeps the newest 1,024.

**Tests.** `TestUnreadAnswersWithoutATokenAreBounded`, `TestUnreadRepliesAreBoundedInSum`, `TestTheRepliesOfOneCallAreBounded`, `TestUnreadResultsAreChargedAndMakeWayForAReader`.

**Cost.** An answer over HTTP/2 ends with a frame of its own, since the server would otherwise wait for the reader outside the account. One call gets at most 32 MiB of replies. Abridging the results in answers to `Cancel` and `Finish` was not needed.

**A bug in the fix.** Calls with a valid token counted as strangers while their node confirmed it, as an idle node must. In a burst of over 1,024, the later ones then ended the earlier.
Past that number, a call whose token the node last knew as valid counts for its caller instead: `TestABurstSurvivesTheWaitForItsToken`.

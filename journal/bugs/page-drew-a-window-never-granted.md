# The timeline drew a window that was never granted

A job asked for the rest of a revoked window, and released that request. Its record names the old time, and was drawn as a second window. Only a grant, a move or a stand-in now opens one, unless earlier records were skipped.
`TestARequestThatWasNeverGrantedIsNoWindow` shows it in the summary that the page draws.

**Found by.** A tester of the second release, in a browser.

# "Whole job" froze a live job's timeline

The button fixed the span at the job's end so far, so the timeline and plots stopped in silence. A span that covers all of a live job now has no end. `TestTheWholeOfALiveJobGoesOnGrowing` shows it in a browser.

**Found by.** A tester of the second release, in a browser.

# An agent kept each released window until its booked end

**How it showed.** It grew by 227 bytes for each window of a week that was released at once.

**Found by.** A tester of the second release.

**Cause.** A closed window was forgotten only by its end.

**Fix.** It is also forgotten once the schedule has removed it, since no id is granted twice.

**Test.** `TestReleasedWindowsAreForgottenBeforeTheirEnds`. **Cost.** None.

# `why` blamed an input's last item

**How it showed.** Asked about a `sent` record, `why` could name a grant that had nothing to do with it. If that item was word of another
part's window, it failed. That was 7 of 150 random calendars, with six records tried in each job.

**Found by.** A review of the code, with random calendars.

**Cause.** A crossing leaves when its input is done, so the record has the cause of whatever came last.

**Fix.** The chain goes on from the last thing that the crossing carries.

**Test.** `TestWhyFollowsACrossingToWhatItCarries`.

**Cost.** None known.

# One throttled request let two of a vendor's jobs overlap

**How it showed.** A vendor's job outlived a crash, and the next process found it running. At a command 32 s later, one request about it got HTTP 429, and the new job started beside the old one. With one reset connection instead, the command failed.

**Found by.** An independent tester (a model). A change meant to shorten [an hour's block](a-forgotten-job-blocked-its-device.md) had caused it, and no release had it.

**Cause.** From 30 s after its first question, even an answered one, the kit repeated no request, and took any error that showed no outage for a denial of the job.

**Fix.** That change is [taken out](../experiments/vendor-denial-after-30-s.patch). Each request is repeated for 10 s, and an error that does not say that the job is gone is doubt.

| Rejected | Why |
|---|---|
| Count from the first error, and take 429 for an outage | It still guesses. A plain error that lasts may be an outage, and an overlap is a wrong answer. |

**Test.** `test_one_failed_request_long_after_a_crash_lets_no_jobs_overlap`.

**Cost.** A vendor that denies a recent job by a plain exception again keeps its device down for up to an hour, or until the provider deletes the note.

# A vendor was asked too often

**How it showed.** A served backend's job was asked for its status 68 times in a second, which a service answers by limiting requests.

**Cause.** The first gap was a millisecond, which suits a local simulator.

**Fix.** Any other backend's first gap is 60 ms.

**Test.** `test_a_vendor_is_asked_about_a_job_at_most_twenty_times_a_second`.

# Short phases filled a session

**How it showed.** `test_shots_that_come_faster_than_a_session_takes_them_go_on_in_pieces` failed once: the session of 16 MiB ran out of memory as it took a shot.

**Found by.** CI.

**Cause.** By reading: shots wait until their JSON fills a reply. Phases that are small whole numbers have short JSON, so many times as much memory waited, beside a mailbox that was nearly full.

**Fix.** Each phase counts for at least as much as a float does.

**Test.** That one, unchanged. It fails only when the shots outrun the session, so it does not always fail without the fix.

**Cost.** Such shots come in more replies.

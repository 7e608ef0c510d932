# Retries that returned another reply, or none

**How it showed.** A retry with `wait_ms` returned whichever reply the job pushed next. One to 200 jobs never returned.

**Found by.** A tester of the second release.

**Cause.** Pushes raced the log. Each job's log was opened at once, past the caller's limit, and never again after the refusal.

**Fix.** A retry takes its replies from the log alone. Sixteen logs are read at a time, and again after a passing error.

**Tests.** `TestARetryReturnsTheFirstOfManyReplies`, `TestARetryToMoreJobsThanLogsCanBeOpenReturnsTheirReplies`.

**Cost.** A retry waits until its reply is verified. A first attempt takes a push [only if its copy knows it to be the first reply](a-later-reply-for-a-lost-one.md).

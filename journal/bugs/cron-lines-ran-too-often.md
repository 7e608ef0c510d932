# Some cron lines ran too often

**How it showed.** `0 2 * * ? *` ran each hour, and `0 2 */2 * mon` on Saturdays too.

**Found by.** An independent tester (a model).

**Cause.** Schedulers disagree on whether a sixth field is the year or the seconds, and on how `*/2` joins a weekday.

**Fix.** Both forms are refused, with what to write. The status of a schedule with six fields says that the seconds come first.

**Test.** `TestBadTimesAreRefused`.

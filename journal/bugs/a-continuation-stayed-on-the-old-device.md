# A script's continuation for another device stayed on the old one

**Found by.** An independent tester (a model).

**How it showed.** A script opened a session and measured in a step. Continued with another device's name, it got the old device's outcomes, ran its new commands there too, and succeeded.

**Cause.** The changed `open` ended borrowing only for the main strand. A step or a pool's task has its own, and a request named its session only by position. A session's `needs` were not compared at all.

**Fix.** No request of a session is the same unless its `open` was, and that now includes `needs`. A step belongs to its caller's thread, so a new request in either ends borrowing for both. A wait for a whole session is not borrowed once that has commands of its own.

**Cost.** A record of version 2 does not show a session's `needs`, so a continuation borrows nothing from it for a session that has some.

**Tests.** `TestAContinuationBorrowsNothingAcrossAChange`.

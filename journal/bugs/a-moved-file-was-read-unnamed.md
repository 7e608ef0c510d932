# A moved file was read unnamed

**How it showed.** A script renamed a file beside it, or changed its mode, and then read it. The record lacked the file, and nothing said so. Nor was a database named that SQLite opened by a `file:` address.

**Found by.** An independent tester (a model).

**Cause.** A file counted as the script's own if its time of change was later than the start, and those calls set that time.

**Fix.** A file that was there before stays so through a move, a link or a change of its mode, owner or times. It is named as it was found.

**Test.** `test_a_file_that_the_record_lacks_is_named_at_once_and_not_recorded`.

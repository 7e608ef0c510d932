# One device's attempts counted on the next

**How it showed.** A streamed command moved from a device that had kept no shot, and was `ok` with 4,416 of 8,000.

**Found by.** An independent tester (a model).

**Cause.** [The fix for empty pieces](an-empty-piece-cost-a-row-its-shots.md) let a command make progress without a shot, and only shots were reset at a move.

**Fix.** Left-out shots count as progress for a move, and for staying.

**Test.** `test_attempts_on_one_device_do_not_count_on_the_next`.

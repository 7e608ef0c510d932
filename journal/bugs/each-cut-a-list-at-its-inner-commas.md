# `--each` cut a list at its inner commas

**How it showed.** `--each 'p=[0,1],[.5,1]'` started four members, with the texts `[0`, `1]` and so on.

**Found by.** An independent tester (a model).

**Cause.** What is not JSON as a whole was split at every comma.

**Fix.** A piece that opens a bracket or a quotation, and does not close it, is refused.

**Test.** `items_test.go` in `internal/cli/commands`.

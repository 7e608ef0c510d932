# Refused dependents stalled the grid

**How it showed.** Thousands of submissions behind 1,000 waiting jobs kept everyone's jobs from starting for 15 to 20 s.

**Found by.** An independent tester (a model).

**Cause.** Each submission walked all 190,000 edges before it, to find the arrays that it follows.

**Fix.** Each plan keeps its list of those arrays, which is forgotten when a plan that went into it ends. No decision changes.

**Test.** `internal/core/grid/followers_test.go`.

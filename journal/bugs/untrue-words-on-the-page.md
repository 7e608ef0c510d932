# Small untruths on the web page

| It said | Now |
|---|---|
| A total of revoked windows that included others' jobs, beside a list that did not | It says how many are in the listed jobs, as `reprise faults` does. |
| "1 Jobs ended, by their own policy", of a program's error | "1 Job ended, where it began" |
| No "met fault" marker after a reload | The address keeps the fault. |
| A raw protobuf error for `#/jobs/007` | "There is no such page." |

The browser tests in `truth_test.go` show each. `TestABreachIsCalledOne` adds the verdict "Not contained", which no test had seen.

**Found by.** A tester of the second release, in a browser.

# A script's continuation borrowed its failure

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A script that had failed on a timeout or a lost outcome failed alike when it was continued.
- **Cause.** A lost outcome was tried again only if the error's text named it, and a fruitless wait was always lent.
- **Fix.** `fatal.go` names the answers that a failed script did not get past, and those are not lent.
- **Test.** `fatal_test.go` and `test_continuations.py`.

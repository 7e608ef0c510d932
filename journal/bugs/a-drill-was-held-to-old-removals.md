# A drill was held to the old cluster's removals

- **Found by** an independent tester (a model).
- **How it showed.** A drill beside a running cluster was refused if that cluster had removed a founder.
- **Cause.** The drill's authority was older than the history's end, so it passed for the old cluster's.
- **Fix.** A cluster with another id has another authority, and inherits no refusals.
- **Test.** `TestARestoreUnderTheSameAuthorityRefusesWhatWasRefused`

# Old folders served after a horizon

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Old copies took inputs and gave ids again. Copies that were rewound without the archive confirmed jobs that could never be archived.
- **Cause.** The search for the last segment began at a deleted one. A lineage that could not begin only reported a problem.
- **Fix.** The search begins at the last noted segment, or the first kept one. A lineage behind the horizon refuses inputs.
- **Test.** `TestAnArchiveTestifiesWithoutItsFirstSegments`

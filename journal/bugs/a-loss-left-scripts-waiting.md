# A loss left submitted scripts waiting for ever

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** After a recovery, a schedule of scripts started nothing more, and an array of them never ended.
- **Cause.** No runner may resume a script that was set back, and the grid ended only jobs that held a window.
- **Fix.** From semantics 5, a loss terminates those scripts with `outcome_unknown`.
- **Test.** `TestALossEndsSubmittedScriptsSoThatTheirPlansGoOn`

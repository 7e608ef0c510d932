# An interrupted drill could not go on

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A drill was interrupted while its first node copied the history. Its repeat was refused, since the old cluster had gone on.
- **Cause.** The first node was never held to an earlier plan, so that a real restore could not end where a drill would have.
- **Fix.** A node that has begun its copy goes on with it within the hour, if the old archive is seen to grow.
- **Test.** `TestADrillThatWasInterruptedInItsCopyGoesOnBesideTheOldCluster`
- **Cost.** The repeat watches the old archive for up to 80 s.

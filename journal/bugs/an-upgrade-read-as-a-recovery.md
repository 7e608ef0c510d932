# An upgrade read as a recovery

- **Found by.** An independent tester (a model), on the running system.
- **Showed.** A cluster of 09fbddb7 had once been recovered or restored. After its upgrade, open clients ended with `data_loss`, though nothing was lost.
- **Cause.** The number that stands for a lineage had become a checksum of its name.
- **Fix.** A node also accepts the number that 09fbddb7 gave to its lineage, and answers such a client with that.
- **Test.** `TestARequestOfAnyOtherLineageIsRefused`.

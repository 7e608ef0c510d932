# A checkpoint was named after its holders had left

**How it showed.** In the simulator, the offer of a checkpoint was held up while both followers of its lane were replaced. The lane then named packs that nobody had.

**Found by.** It was a known limit of the second release, and a tester of that release showed it.

**Cause.** The upload counted the holders before the offer, the leader is sent no packs, and a leaver deletes its own.

**Fix.** The offer lists the holders. The leader refuses it unless they are still a majority, and the copy then uploads again.

**Test.** `TestNoCheckpointIsLostWhenItsOfferComesAfterItsHoldersHaveLeft`. The simulator now also checks each claim to hold a pack as it is made.

**Cost.** A field in the offer. One from a worker of an earlier release is not checked.

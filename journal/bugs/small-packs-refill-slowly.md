# Small packs refill slowly

**How it showed.** On a crowded machine, a replica with an old disk had its logs again, but after 40 s still lacked 129 of some 250 packs. `reprise cluster wait` waited for them.

**Found by.** An independent tester (a model), [with the outside checker](../checker-failures.md#what-waited-for-what).

**Cause.** A store writes one pack at a time, and syncs its file and its folder, even for 8 KB. It managed four or five a second, of which new checkpoints took one or two.

**Fix.** None. It ends by itself, and the status says to keep the other disks meanwhile.

**Test.** None in the repository.

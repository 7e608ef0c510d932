# Disks that were replaced in turn lost a file

- **Showed.** On real processes. A job saved 300 MiB, and each journal node was then emptied in turn, with `reprise cluster wait` in between, as the manual says. Each wait passed after 3 s, and the file was gone.
- **Cause.** Only draining and `may-stop` asked about files. A node that had its log back counted as healthy while it was still fetching them.
- **Fix.** Each node names the holders that have not said that they have its files. Such a holder is a problem of the cluster while it is up. It cannot say so itself, since it does not know what it lacks.
- **Test.** `TestDisksThatAreReplacedInTurnLoseNoFile`.

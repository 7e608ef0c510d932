# A rewind repeated a move without its holds

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** After a rewind to before a hold, its job expired at once, though the archive had kept it.
- **Cause.** The [earlier fix](a-rewind-brought-back-jobs-without-history.md) repeated the horizon's move, and not the holds that it had respected.
- **Fix.** The cluster first holds each ended job whose history the archive's record keeps.
- **Test.** `TestARewindBringsBackNoJobWithoutItsHistory`
- **Limit.** A job that was kept only for a continuation is held too, until someone runs `unhold`.

# The horizon deleted an abandoned stall

- **Found by.** An independent tester (a model).
- **Showed.** A cluster took inputs while nothing was verified, and was then rewound. `reprise lineages` called the abandoned history continued, and the next move of the horizon deleted it.
- **Cause.** Lineages were compared only at the ancestor's last verified epoch.
- **Fix.** If a restore of the ancestor would go beyond that epoch, the heir must also have the end of each of its lanes. The heir's segments show that, or until it has archived them, its origin.
  An heir that was made from the archive may lack up to 10 s of a lane, since no restore could keep those either.
- **Test.** `TestALineageIsNotContinuedByOneThatLacksItsUnverifiedInputs`.
- **Cost.** After such a rewind, a restore needs `--lineage`.

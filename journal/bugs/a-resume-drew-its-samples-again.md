# A resume drew its samples again

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** After a resume, later steps drew the numbers of the skipped ones, and the job succeeded.
- **Cause.** Generators were sought one level deep, and their saved states lacked the count of spawned children and a quasi-random sequence's place.
- **Fix.** They are found by [one walk](../same-work.md), and all of each state is saved. A step that leaves a new generator behind runs again.
- **Test.** `test_script_chance.py`.

# A task's child generators followed its worker

- **Found by.** The differential test of scripts, in two of its first five.
- **Showed.** Tasks of a pool that call `rng.spawn` drew other numbers in a resume, and the job succeeded.
- **Cause.** A task's seed was added to the seed sequence as the worker's earlier tasks had left it.
- **Fix.** Each task starts from the state in which the worker first had the generator.
- **Test.** `test_script_chance.py` and `test_script_agreement.py`.

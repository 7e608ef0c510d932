# A script's own seed was ignored

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** `np.random.seed(42)` before a map, or in a pool's initializer, had no effect.
- **Cause.** Each mapped call and each task seeded the global generators from the job's number.
- **Fix.** Their seeds follow from the generator's state. A pool that asks for one worker keeps what the script has seeded.
- **Test.** `test_script_chance.py`.

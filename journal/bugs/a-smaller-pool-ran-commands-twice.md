# A smaller pool ran commands twice

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** `Pool.map`, resumed with two workers for four, ran 24 commands for 16, or stopped.
- **Cause.** A strand was a chunk, whose size follows the pool's.
- **Fix.** Each item is a strand. A resume that ends without asking for recorded commands logs how many.
- **Test.** `test_script_chance.py`.

# A session dropped the `noisy` flags of streamed shots

- **Showed.** Commands with dozens of distrusted shots came back with `noisy=False`.
- **Found by.** A tester of the second release.
- **Cause.** Only a shot's value was passed on.
- **Fix.** Any distrusted shot makes the outcome `noisy`, and `noisy_shots` lists them.
- **Test.** `test_distrusted_shots_are_named`.

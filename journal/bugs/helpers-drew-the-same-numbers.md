# Helpers drew the same random numbers

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A map of eight samples gave two or three different ones, if its function had its generator from a partial, an object or an argument.
- **Cause.** Only generators among the function's globals and closure were seeded for each call.
- **Fix.** Generators are found by [one walk](../same-work.md) of all that the call can reach. A map that reaches something opaque gets no helpers.
- **Test.** `test_script_chance.py`.

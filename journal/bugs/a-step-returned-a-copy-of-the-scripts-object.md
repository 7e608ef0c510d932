# A step returned a copy of the script's object

- **Found by** an independent tester (a model).
- **How it showed.** After `model = epoch(model, optimiser)`, the optimiser trained the old weights. There was no fault, and the job succeeded.
- **Cause.** A step's result is what `pickle` makes of it, even in a first run.
- **Fix.** The result names the objects that the call found or stored in the script's containers, and gets those back.
- **Test.** `test_a_steps_result_shares_the_scripts_objects`
- **Limit.** A view of an array, or a part of a library's object, is still copied. Each call walks its containers once more, and pickles more slowly.

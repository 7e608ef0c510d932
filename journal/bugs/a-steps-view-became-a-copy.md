# A step's view became a copy

**How it showed.** A step returned a row of the script's array, and the script added to the row. Under plain Python the array changed, and under `reprise run` it did not. An independent tester (a model) gave this known issue its case.

**Cause.** A result is a copy through pickle, which knew the script's arrays but not views of them.

**Fix.** A view that lies within one of the script's contiguous arrays is saved as its shape, strides and offset there. Jobs of the first edition go on getting copies.

**Test.** `test_a_steps_result_stays_a_view_of_the_scripts_array`.

**Cost.** A view of an array that is itself strided, or that a library's object holds, is still a copy.

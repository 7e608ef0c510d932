# Four answers left things out in silence

An independent tester (a model) found these. The rule for all is that whatever is left out is said.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Twelve changed inputs hid a changed module and package from `diff`. | One list, in the order of names, was cut at ten. | Inputs have a list of their own, and a list that is cut ends with how many more there are. | `TestManyChangedInputsHideNoOtherChange` |
| `jobs --show` gave no value for a job with over 512 KiB. | The list abridges such a job. | The command fetches it. | `test_a_table_has_a_large_results_values_and_an_array_exports_none` |
| Exporting an array's values wrote an empty table. | An array emits nothing itself. | It is refused, with the way to list the members. | The same |
| A continuation lost its hold, and a colleague's lost the tags. | They were not copied. | They are. | `TestAnyonesContinuationKeepsTheTagsAndTheHold` |

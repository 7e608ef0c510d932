# A folder was listed in another order

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** After a runner's crash, over half of a job's results had another input's name.
- **Cause.** Each copy of an input folder had its own order, and all paths without a suffix had one hash.
- **Fix.** Folders are listed by name, and a path counts whole, from the script's folder.
- **Test.** `test_script_steps.py`.

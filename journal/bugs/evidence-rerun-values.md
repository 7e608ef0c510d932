# `Evidence.rerun` gave other values than `Job.rerun`

- **Showed.** NaN came back as text, 1.0 as 1, and a dict with the key `base64` as bytes.
- **Found by.** A tester of the second release.
- **Cause.** It read the JSON that the command prints for people.
- **Fix.** It asks for the API's own JSON, by a hidden flag, and reads that as `Job.rerun` does.
- **Test.** `test_an_offline_rerun_gives_the_very_values_of_one_on_the_cluster`.
- **Cost and limits.** It needs a `reprise` command that is as new as the package.

# A runner without a sandbox dropped a changed large input

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A script updated a 40 MiB input and succeeded. The file was neither kept nor named.
- **Cause.** Large inputs are links, since a sandbox's folder lies in memory. Only a sandbox makes their targets read-only.
- **Fix.** Without a sandbox, all inputs are plain files.
- **Test.** `test_a_runner_without_a_sandbox_takes_only_its_owners_scripts`.
- **Cost.** Such a runner hashes each input once more at the end.

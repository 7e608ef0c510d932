# A helper's work that was out of reach was called lost

- **Found by** reading.
- **How it showed.** With the archive down, a script would say that a helper's work had expired. If only a file was out of reach, it was interrupted.
- **Cause.** An outage and an expiry have the same code, and files were fetched after a part of the call had been taken.
- **Fix.** All of a call is fetched first. After any failure the script gives the cluster's reason, and computes the call itself.
- **Test.** `TestAScriptComputesAStepWhoseHelpersFileIsOutOfReach`
- **Limit.** It does not wait for the archive.

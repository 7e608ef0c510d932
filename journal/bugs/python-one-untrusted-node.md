# One node with an old certificate stopped a Python client

- **Showed.** A call raised `ConfigError` at the first node whose certificate was refused, although the others were sound.
- **Found by.** An earlier review, test or check. Which is not on record.
- **Cause.** It took one node for the cluster. One may have missed a change of the authority.
- **Fix.** It tries the others, as the Go client does.
- **Test.** `test_one_node_with_another_authority_stops_no_client`.

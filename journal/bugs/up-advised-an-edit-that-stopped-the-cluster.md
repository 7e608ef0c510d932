# `up` advised an edit that stopped the cluster

**How it showed.** For a cluster that exists, `reprise up --lanes 3` said to edit `reprise.toml` and restart. The journal nodes then refused to start until the old number was put back. No release had this advice.

**Found by.** [A second reader](../loosened-checks.md#what-was-tried-against-the-fixes) (a model), who followed it.

**Cause.** One sentence served all the flags that size a cluster. It was right for settings such as `--archive`, and wrong for the shape that a cluster is founded with.

**Fix.** It now names `reprise cluster` for nodes and lanes, and the file for settings.

**Test.** `TestTheFirstWaitFoundsTheClusterAndClaimsTheNamesIssued` checks the advice.

# A removed machine joined again

**How it showed.** A machine keeps the file by which it joined. After `cluster remove`, it could make a new key, and come back under a new name.

**Found by.** A reading of the design.

**Cause.** A removal refused only the node's key.

**Fix.** From semantics 7 the topology has the token by which each node joined. The token of a removed node gives no new key a name. Nodes that it has let in go on, and restart as before.

**Rejected.** Revoking the token: that is a second change, which a fault could part from the removal.

**Test.** `TestTheTokenOfARemovedNodeLetsNoMoreIn`.

**Cost and what is left.** After a routine removal too, further machines need a new token. A node that joined before the upgrade has none on record.

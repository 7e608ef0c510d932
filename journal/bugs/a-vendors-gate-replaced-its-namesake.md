# A vendor's gate replaced its namesake

**How it showed.** A researcher's gate `park`, defined as X, gave 0 in every shot. A served backend had a gate of that name with no matrix, which ran in its place. `get_backend()` even chose that device for the name's sake.

**Found by.** An independent tester (a model).

**Cause.** Where the kit could not compare a definition with [the backend's own gate](../native-gates.md), it trusted the name.

**Fix.** The definition then runs. A gate that was made from a circuit asks for no particular device, and a vendor's gate does not if that device lacks the rest of the circuit.

**Test.** `test_a_defined_gate_keeps_its_meaning_where_the_devices_own_has_none`, and the next.

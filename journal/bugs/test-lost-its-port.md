# A test's node lost its port to another cluster

**How it showed.** In one full run of the checks, a journal node of the Python tests could not start again: "address already in use". Every later test then waited for the cluster in vain.

**Found by.** A full run of the checks.

**Cause.** A port is claimed, by its UDP twin, only while the process that chose it lives. That was `reprise up`, so any cluster that was founded while the node was down could choose it too.

**Fix.** The Python and end-to-end tests hold those claims themselves. The latter call `ports.Claim` after every command, since `add-journal` and `replace` choose ports too.

**Tests.** `TestAStoppedNodeKeepsItsClaimedPorts`, `test_the_udp_twins_of_the_clusters_ports_are_held`.

**Seen again.** At 3af02a59, one new cluster of the end-to-end tests found a port taken between choosing it and listening on it. What took it is unknown. Another program, which holds no claims, was stopping and starting its own clusters on the same machine.
It showed once more in a test that chooses a second cluster's ports half a minute before it starts that cluster, again while such a program ran. It has never shown without one.

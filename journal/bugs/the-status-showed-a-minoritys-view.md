# The status showed a minority's view

**How it showed.** With two of five journal nodes cut off and jobs running, 5 of 16 reports of `reprise cluster` showed no leader, called the healthy majority down, and advised removing it. That invites a recovery which loses inputs.

**Found by.** A trial of the running system, as an operator would use it.

**Cause.** The command printed the answer of any one node, and a node called every silent one down.

**Fix.** A node that reaches no leader of lane 0 says that it is cut off, and calls the silent nodes unreached. So does any node for a peer that a lane's leader finds healthy. The command and `reprise web` then ask the other nodes, and show the fullest answer.
Refusing the call was no option, since the status matters most when no node has a majority.

**Tests.** `TestTheStatusInAPartitionIsTheMajoritys`.

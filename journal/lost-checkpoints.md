# Lost checkpoints

In the audit's `nodes` scenario with seed 90601, three journal nodes were damaged in turn within 20 s, and 61 shards' checkpoints were then sound nowhere.
Replays of the grid and containment tests refused to start at them. No input was lost, so that refusal was needless.

| Option | For | Against |
|---|---|---|
| Run only the lost shard forward from its earlier checkpoint | Least work | It trusts carried bytes, which a replay of the grid must not. Archives of the first rules lack them, and deriving them is itself a replay of the grid from a checkpoint. |
| Leave lost checkpoints out of the list | No second attempt | Nobody knows that one is lost before reading it |
| **Start the whole replay at the latest checkpoint that is whole** | Trusts nothing more, and is the same code for every reader of the grid | Every shard is run over the extra epochs |

Only the last was built. A machine that reads its own lanes reports failures as text, so after any failure the replay reads the checkpoint itself to learn whether that was the cause.

Readers of one job already stepped back, with two holes. They did so only once every replica had denied a pack, so one node that was down blocked them; a majority is now enough.
And each step back was a failed attempt, of which a reader allowed 15 s.

The damage had piled up because a node that restarts read no old packs, and its first scrub came after ten minutes. It now reads them at once, newest first, in [the node's slack](background-work.md).
With that, the same seed repairs about 800 packs and loses no checkpoint. So the fall-back has tests of its own, which delete them.

Simulator seed 770299 lost one without any damage. An upload asked once who the lane's replicas were, two of them moved, and only those that had left got the packs.
It now asks again before it ends, which costs a round trip. Two moves between that answer and the commit would still lose it, so the leader
[refuses such a checkpoint](bugs/checkpoint-named-after-its-holders-left.md).

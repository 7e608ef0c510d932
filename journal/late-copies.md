# A copy that stays late is moved

## Problem

Two copies suffice, so a worker that sends everything 200 ms late delays no route. It was also never replaced, since [a verdict](judging-progress.md) needs a lag of 2.5 s or a delay of a second.
Its shards then had no spare for as long as that lasted. When a twin died, every route met the late copy until a new one had caught up. In simulated time, routes of 30 ms took 0.2 s beside a worker that was 70 ms late, and 0.6 s at 200.

## The rule

A lane's leader already times each copy's outputs from their entry's proposal. A worker is *late* once even its quickest have trailed another's by 50 ms for 1.5 s. Its copies then move to a worker that has room for them, in a zone that is no worse. That one must stay under a third of its cores: at half, a second reader found that copies bounced back and forth with the load. A third reader found that [they then stayed](bugs/a-late-worker-kept-copies-beside-idle-ones.md) once the first such worker was that full.
With that, no route in the same test takes 50 ms.

| Option | Why not |
|---|---|
| A lower limit for the delay of hellos | It is measured in whole periods of the hello, so it cannot see 50 ms. |
| Call such a worker slow | That is a problem in `reprise cluster`, and lasts at least 30 s. Any busy machine would raise it, also where no worker is spare and nothing can be done. |
| Judge a worker that is busy or catching up | It is late anywhere, and [its replacement would be next](spreading-under-load.md). |

A far zone is late on every worker. So two late ones in a zone excuse each other, and such a zone costs one needless move for each leader, or in 32 minutes. For the same reason, two that are really slow in one zone both stay.
A twin that dies within about 2 s of the slowing still leaves routes waiting.

## Checkpoints after a death

A worker's death can make every lane take [an early checkpoint](catching-up.md). To take it in one lane only would change the semantics, since a shard forgets its programs at each, and replay needs all lanes at one epoch.
To store it only where a copy is lacking would need a new kind of seal. Neither was built. With eight lanes of `corvane`, the rule of costs puts the early checkpoint at about 26 s, where the usual one comes at 30, so there is little to spare.

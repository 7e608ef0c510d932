# A replica lacked packs that it could have had

**How it showed.** With workers short of memory and cores, `reprise cluster` said for 40 s that a replica had yet to fetch a few packs. After a recovery that lost all packs, some problem once stayed listed
for as long. Its text was not kept, so the second cause below fits it without being proven.

**Found by.** Two testers, on the running system.

**Causes.**

1. A store fetches four packs at once: those of uploads first, then the newest. Slow workers kept all four places, and committed packs waited for up to 33 s without one try, with a copy too few.
2. A pack rests for up to a minute between tries, and is given up after five rounds in a row in which every peer denies having it. One late answer began that count again at the long rests,
   for up to five minutes. A peer that came back with the pack was not asked for up to a minute.

**Fix.** One place goes to the oldest committed pack that has waited 2 s, and such packs are asked of peers before their worker. A store calls a silent peer while a pack rests for its sake,
and tries within 2 s of its answer. The first round in which all deny a pack starts the rests afresh.

**Tests.** `TestSlowUploadsDoNotKeepACommittedPackWaiting`, `TestAPackIsNotAwaitedLongAfterASilentPeerIsBack`.

**Cost.** While a store is behind, uploads have three places of four. A silent peer gets four small messages a second from each store that waits for it.

**What remains.** A cluster with too few cores for its load still lists packs, a new one every few seconds, and that is true.

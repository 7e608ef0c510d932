# New packs left an emptied node a quarter of its disk for the old ones

**How it showed.** On a machine with a load over 300, an emptied or damaged journal node was not healthy within 40 s. It wrote packs about as fast as new checkpoints came, and got about one old pack a second. Nothing was lost.

**Found by.** The promise check, in `checkpoints-wipes` and `mix-all-5`.

**Cause.** A store fetches four packs at once, and [keeps one place](packs-awaited-for-minutes.md) for the oldest. So old packs never stop, but new ones can take the other three for good. A newcomer votes only once it has the old ones.
On a simulated disk that takes five packs a second, with ten new ones a second, a store had 52 of 120 old packs after 40 s, and 148 new ones.

**Fix.** Until a store has once been filled, packs that have waited 2 s get three places, oldest first. Those that the peers have failed to send still share one, so that a silent peer holds up no upload. The same store now has all 120.

**Test.** `TestNewPacksDoNotStarveAStoreThatIsBeingFilled`.

**Cost.** Meanwhile uploads have one place at that store. That slows checkpoints if they need it for a majority.

**It still never caught up,** for two reasons. Each pack had two syncs of its own, so that disk took five a second. Now all that have arrived share those two, while the next four are on their way.
And a store was filled only after 3 s in which it lacked nothing, not even a pack in transit. Now only an overdue one counts. The first alone left one pack awaited in `TestAStoreIsFilledThoughPacksComeFasterThanItsDiskTakesThem`.

**Limit.** The simulated disk syncs four files at once in the time of one, as a file system's journal does. That was not timed on a real slow disk, and the two runs were not repeated at that load.

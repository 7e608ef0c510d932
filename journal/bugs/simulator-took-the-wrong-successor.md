# The simulator took the wrong process for an agent's successor

**How it showed.** It reported a device as still at work under a successor, whose window had been released two seconds before.

**Found by.** The simulator, seed 7310666.

**Cause.** The check ordered incarnations by when their processes started. The first was cut off before it could register, so the grid heard of it last, and rightly made it the successor.

**Fix.** The check follows the order in which schedules name them. The product is unchanged.

**Tests.** That seed, and `TestTheIncarnationThatTheGridReplacedMustLetGo`, which plants an overlap in either order.

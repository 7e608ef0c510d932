# A refused crossing stops its worker (open)

**How it shows.** Only when planted: a lane refuses a worker's crossing as invalid, and the worker stops with all its copies. No job is known to cause that, as cells bound their crossings.

**Cause.** A producer survives only the refusal of an agent's results. A crossing cannot be dropped, as its lanes' books would never balance.

**State.** Open.

**Test.** `TestAWorkerOutlivesTheRefusalOfOneJobsCrossing`, expected to fail.

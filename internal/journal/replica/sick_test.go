package replica

import (
	"errors"
	"testing"
	"time"
)

func TestASoundMajorityGoesOnBesideTheBestLogOnASickDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		behindFor time.Duration
		full      bool
	}{"dead": {100 * ms, false}, "full": {settledWithin, true}} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 5, func(t *testing.T, seed uint64) {
				c := warm(t, seed, 3, withWorkers)
				sick := c.leader(0).self
				sound, disk := c.others(sick), c.sim.Node(sick).Disk()
				// The leader saves a few entries that nobody else gets, and then the power fails.
				c.sim.Isolate(sound[0])
				c.sim.Run(test.behindFor)
				c.sim.Isolate(sick)
				c.sim.Run(25 * ms)
				c.cutPower()
				if c.sim.Heal(); test.full {
					disk.SetCapacity(0)
				}
				c.start(c.founders...)
				if c.start(c.witnesses...); !test.full {
					c.await(time.Second, "the start", func() bool { return c.host(sick, 0) != nil && c.host(sick, 0).guard.fenced })
					disk.SetFailure(errors.New("input/output error"))
				}
				c.settle(10*time.Second, sound...)
			})
		})
	}
}

func TestAFollowerKeepsTheRoomToCompact(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	small := c.others(c.leader(0).self)[0]
	disk := c.sim.Node(small).Disk()
	disk.SetCapacity(disk.Used() + 8*reserveBytes)
	if c.sim.Run(time.Minute); c.logs[small].Writable() {
		t.Fatal("the disk has not filled")
	}
	c.on(small, 0, (*host).compact)
	c.on(c.leader(0).self, 0, (*host).compact)
	c.settle(5*time.Second, c.founders...)
}

package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/test/knownbug"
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

// besideTails starts a lane whose logs end in uncommitted entries, of terms so much later than the last leader's.
// The third has the best, on a disk that is full.
func besideTails(t *testing.T, tails [3][]uint64) {
	c := warm(t, 1, 3, withWorkers)
	c.pace = 0
	c.sim.Run(time.Second)
	// The third cannot save the end of this absence, and so cannot lead.
	c.sim.Isolate(c.founders[0])
	c.sim.Run(settledWithin)
	c.cutPower()
	for i, id := range c.founders {
		appendTail(t, c, id, tails[i])
	}
	c.sim.Node(c.founders[2]).Disk().SetCapacity(0)
	c.pace = 10 * ms
	c.sim.Heal()
	c.start(c.founders...)
	c.start(c.witnesses...)
	c.settle(10*time.Second, c.founders[:2]...)
}

func appendTail(t *testing.T, c *cluster, id model.NodeID, terms []uint64) {
	const base = 100
	log, err := wal.Open(c.sim.Node(id).Disk(), wal.Options{ReserveBytes: reserveBytes})
	if err != nil {
		t.Fatal(err)
	}
	write := &wal.Write{State: new(log.State(0))}
	write.State.Term = base + 4
	for i, term := range terms {
		write.Entries = append(write.Entries, wal.Entry{Index: log.Last(0) + 1 + uint64(i), Term: base + term})
	}
	if err := errors.Join(log.Seed(write), log.Close()); err != nil {
		t.Fatal(err)
	}
}

// The entries that it lacks begin a file, so no read returns them together with its last.
func TestOneSoundReplicaThatCanCopyIsEnough(t *testing.T) {
	t.Parallel()
	besideTails(t, [3][]uint64{{1}, {}, {2, 4}})
}

func TestSoundReplicasGoOnAlthoughNeitherCanCopy(t *testing.T) {
	knownbug.Fails(t, `progress on`)
	besideTails(t, [3][]uint64{{1}, {1, 3}, {2, 4}})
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

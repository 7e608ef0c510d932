package replica

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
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
	c := withTails(t, tails)
	c.settle(10*time.Second, c.founders[:2]...)
}

func withTails(t *testing.T, tails [3][]uint64) *cluster {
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
	return c
}

const tailBase = 100

func appendTail(t *testing.T, c *cluster, id model.NodeID, terms []uint64) {
	log, err := wal.Open(c.sim.Node(id).Disk(), wal.Options{ReserveBytes: reserveBytes})
	if err != nil {
		t.Fatal(err)
	}
	write := &wal.Write{State: new(log.State(0))}
	write.State.Term = tailBase + 4
	for i, term := range terms {
		write.Entries = append(write.Entries, wal.Entry{Index: log.Last(0) + 1 + uint64(i), Term: tailBase + term})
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

func TestSoundReplicasGoOnAlthoughBothTailsConflict(t *testing.T) {
	t.Parallel()
	besideTails(t, [3][]uint64{{1}, {1, 3}, {2, 4}})
}

func TestATailThatIsLongerThanTheBestIsReplacedToo(t *testing.T) {
	t.Parallel()
	besideTails(t, [3][]uint64{{1, 1, 1, 1}, {1, 3, 3, 3, 3}, {2, 4}})
}

// offerTail gives the second replica, whose log ends in the terms 1 and 3, an entry of term 2 in their place.
func offerTail(t *testing.T, sendersLast uint64, prepare func(*host)) (h *host, before position) {
	c := withTails(t, [3][]uint64{{1}, {1, 3}, {2, 4}})
	c.sim.Filter = func(_, _ actor.Addr, msg any) bool {
		m, _ := msg.(*meshpb.ReplicaMessage)
		return m.GetRepairRequest() == nil
	}
	c.sim.Run(5 * time.Second)
	c.on(c.founders[1], 0, func(at *host) {
		h, before = at, at.last
		previous := h.durable(h.last.index - 2)
		h.guard.copiedTo = previous.index
		prepare(h)
		h.copyFrom(h.peer(c.founders[2]), &meshpb.Repair{
			PreviousTerm: previous.term, LastTerm: tailBase + sendersLast,
			Entries: []*meshpb.RaftEntry{wireEntry(wal.Entry{Index: previous.index + 1, Term: tailBase + 2})},
		})
	})
	c.sim.Run(100 * ms)
	return h, before
}

// The peer may have come back with an old disk since its report.
func TestATailGivesWayOnlyToALogThatEndsInALaterTerm(t *testing.T) {
	t.Parallel()
	for sendersLast, replaced := range map[uint64]bool{2: false, 3: false, 4: true} {
		if h, before := offerTail(t, sendersLast, func(*host) {}); (h.last != before) != replaced {
			t.Errorf("beside a log that ends in term %d, its own goes from %v to %v", sendersLast, before, h.last)
		}
	}
}

func TestALeaderThatKnewTheOldTailCommitsNothingOfTheNew(t *testing.T) {
	t.Parallel()
	var heartbeat *raftpb.Message
	h, _ := offerTail(t, 4, func(h *host) {
		leader := h.c.founders[2]
		beat := func(commit uint64) *meshpb.RaftMessage {
			return &meshpb.RaftMessage{Type: int32(raftpb.MsgHeartbeat), Term: h.Term(), Commit: commit}
		}
		heartbeat = receivedMessage(leader, h.self, beat(h.last.index-1))
		h.receiveRaft(h.peer(leader), &meshpb.ReplicaMessage{Body: &meshpb.ReplicaMessage_Raft{Raft: beat(0)}})
		h.forgetLeader()
	})
	if h.step(heartbeat); h.last.term != tailBase+2 || h.commit >= h.last.index {
		t.Errorf("its log ends at %v, and is committed through %d", h.last, h.commit)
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

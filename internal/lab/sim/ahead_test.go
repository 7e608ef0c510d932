package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// orphaning is a run on three workers in which lane 1's leader dies, after its last entries have reached only the workers.
type orphaning struct {
	*world
	// wentBack are the workers that have since looked for a checkpoint.
	wentBack   map[model.NodeID]bool
	handedBack int
	// leaderless is the time from the first fence to the next leader.
	leaderless time.Duration
}

const unheardFrom, orphanedAt = 2 * time.Second, 2*time.Second + 130*time.Millisecond

func orphan(seed uint64) *orphaning { return orphanIn(newWorld(seed, nil)) }

func orphanIn(w *world) *orphaning {
	o := &orphaning{world: w, wentBack: map[model.NodeID]bool{}}
	o.calm, o.crew = true, 3
	var leader model.NodeID
	var fencedAt time.Duration
	o.tamper = append(o.tamper, func(from, _ actor.Addr, msg any) bool {
		now := o.net.Now()
		switch m := msg.(type) {
		case *meshpb.Assignments:
			if from.Port == actor.LanePort(1) && now < unheardFrom {
				leader = from.Node
			} else if from.Port == actor.LanePort(1) && fencedAt != 0 && o.leaderless == 0 {
				o.leaderless = now - fencedAt
			}
		case *meshpb.Fence:
			if now > orphanedAt && fencedAt == 0 {
				fencedAt = now
			}
		case *meshpb.Fenced:
			o.handedBack += len(m.Entries)
		case *meshpb.FindCheckpoint:
			if now > unheardFrom && from.Node.Role() == model.Worker {
				o.wentBack[from.Node] = true
			}
		case *meshpb.ReplicaMessage, *meshpb.Onward:
			return from != actor.Addr{Node: leader, Port: actor.LanePort(1)} || now < unheardFrom || now > orphanedAt
		}
		return true
	})
	o.net.After(orphanedAt, func() {
		o.net.Node(leader).Crash()
		o.net.After(2*time.Second, o.net.Node(leader).Start)
	})
	return o
}

func (o *orphaning) dropFences(to func(model.NodeID) bool) {
	o.drop(func(_, addr actor.Addr, msg any) bool { return is[*meshpb.Fence](msg) && to(addr.Node) })
}

func everyWorker(model.NodeID) bool { return true }

func firstWorker(node model.NodeID) bool { return node == model.NodeOf(model.Worker, 1) }

func TestANewLeaderKeepsWhatOnlyTheCopiesHaveRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		o := orphan(seed)
		if mustKeepPromises(t, o.world); o.handedBack == 0 || len(o.wentBack) > 0 {
			t.Errorf("seed %d: %d entries were handed back, and %v went back", seed, o.handedBack, o.wentBack)
		}
	}
}

func TestASilentWorkerThatRanFurthestGoesBackAloneAndHoldsUpNobody(t *testing.T) {
	t.Parallel()
	o := orphan(1)
	o.dropFences(firstWorker)
	o.drop(func(_, to actor.Addr, msg any) bool {
		late := o.net.Now() > (unheardFrom+orphanedAt)/2 && o.net.Now() <= orphanedAt
		return late && is[*meshpb.Feed](msg) && to.Port == actor.TapPort(1) && !firstWorker(to.Node)
	})
	if mustKeepPromises(t, o.world); len(o.wentBack) != 1 || o.leaderless > 50*time.Millisecond {
		t.Errorf("%v went back, and the election took %v", o.wentBack, o.leaderless)
	}
}

func TestANewLeaderWaitsOutAStallOfAllWorkers(t *testing.T) {
	t.Parallel()
	o := orphan(1)
	o.dropFences(func(model.NodeID) bool { return o.net.Now() < orphanedAt+800*time.Millisecond })
	if mustKeepPromises(t, o.world); len(o.wentBack) > 0 {
		t.Errorf("%v went back", o.wentBack)
	}
}

func TestWorkersThatAreCutOffWithTheirLeaderDoNotGoBackTogether(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "routes wait for one of them")
	o := orphan(1)
	o.dropFences(func(model.NodeID) bool { return o.net.Now() < orphanedAt+2*time.Second })
	if mustKeepPromises(t, o.world); len(o.wentBack) > 1 {
		t.Errorf("%v went back, and routes wait for one of them", o.wentBack)
	}
}

func TestCopiesThatAllGoBackShareOneFeed(t *testing.T) {
	t.Parallel()
	o, fedApart := orphan(1), map[actor.Addr]bool{}
	o.dropFences(everyWorker)
	o.tune = func(s *lane.Settings) { s.CheckpointEvery = time.Minute }
	o.tamper = append(o.tamper, func(from, to actor.Addr, msg any) bool {
		if is[*meshpb.Subscribe](msg) && to.Port == actor.LanePort(1) && from.Port != actor.TapPort(1) && o.net.Now() > orphanedAt {
			fedApart[from] = true
		}
		return true
	})
	if mustKeepPromises(t, o.world); len(o.wentBack) < 3 || len(fedApart) > 0 {
		t.Errorf("%v went back, and %d copies were fed apart", o.wentBack, len(fedApart))
	}
}

func TestNoChangedEntryIsHandedBack(t *testing.T) {
	t.Parallel()
	o := orphan(1)
	flipped := false
	o.tamper = append(o.tamper, func(from, _ actor.Addr, msg any) bool {
		m, _ := msg.(*meshpb.Fenced)
		if len(m.GetEntries()) > 0 && firstWorker(from.Node) {
			m.Entries[0] = slices.Clone(m.Entries[0])
			m.Entries[0][0] ^= 0x40
			o.net.After(5*time.Millisecond, func() { flipped = true })
			return true
		}
		return len(m.GetEntries()) == 0 || flipped // so that the wrong ones come first
	})
	if mustKeepPromises(t, o.world); !flipped || len(o.wentBack) > 0 {
		t.Errorf("a bit flipped: %v; %v went back", flipped, o.wentBack)
	}
}

// The planted bug is a vouch that does not say that it is ahead.
func TestNothingLeavesThatRestsOnALostEntry(t *testing.T) {
	t.Parallel()
	for _, planted := range []bool{false, true} {
		o := orphan(1)
		o.dropFences(everyWorker)
		o.tamper = append(o.tamper, func(_, _ actor.Addr, msg any) bool {
			if m, ok := msg.(*meshpb.Vouch); ok && planted {
				m.AheadIndex = 0
				proto.Size(m)
			}
			return true
		})
		if violations := o.run().Violations; len(violations) > 0 != planted || len(o.wentBack) < 3 {
			t.Errorf("planted %v: %v went back, and the violations are %v", planted, o.wentBack, violations)
		}
	}
}

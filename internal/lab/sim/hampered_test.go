package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/stall"
	"github.com/reprise-grid/reprise/test/tier"
)

// calmWorld starts the first cluster from that seed on which fits, and lets its workers settle.
func calmWorld(seed uint64, fits func(*world) bool) *world {
	for ; ; seed++ {
		w := newWorld(seed, nil)
		w.calm = true
		if w.start(); !w.reshapes() && !w.grows() && fits(w) {
			w.net.Run(3 * time.Second)
			return w
		}
	}
}

func anyWorld(*world) bool { return true }

// longestLag runs the cluster, and returns the longest that an epoch waited for its hash.
func (w *world) longestLag(d time.Duration) (longest time.Duration) {
	const step = 100 * time.Millisecond
	var unchained []model.Epoch
	for range d / step {
		w.net.Run(step)
		books := w.journal.ledgers[model.ControlLane]
		unchained = slices.DeleteFunc(append(unchained, books.Seal.Epoch), func(e model.Epoch) bool { return e <= books.Chained })
		longest = max(longest, time.Duration(len(unchained))*step)
	}
	return longest
}

// laneStatus returns what a lane's leader says of it.
func (w *world) laneStatus(lane model.LaneID) *reprisev1.LaneStatus {
	for _, m := range w.journals {
		answer := w.net.Node(clientNode).Call(actor.Addr{Node: m.ID(), Port: actor.LanePort(lane)}, &meshpb.GetLaneStatus{}, 100*time.Millisecond)
		if status, ok := answer.(*reprisev1.LaneStatus); ok {
			return status
		}
	}
	return nil
}

func TestAHamperedWorkerCostsLittleMoreThanADeadOne(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, h := range hindrances {
		// In some, a worker with a slow link also complains of its leaders.
		for _, seed := range []uint64{10, 43, 3} {
			t.Run(fmt.Sprint(h.name, " ", seed), func(t *testing.T) {
				t.Parallel()
				dead, w := calmWorld(seed, anyWorld), calmWorld(seed, anyWorld)
				dead.workers[0].Kill()
				h.begin(w, w.workers[0].ID())
				// This outlasts the first time that the worker is tried again.
				if got, want := w.longestLag(45*time.Second), dead.longestLag(10*time.Second); got > want+3*time.Second {
					t.Errorf("a hash took %v, and %v with the worker dead", got, want)
				}
			})
		}
	}
}

// hamperLane1 hinders all the workers of that lane, in a cluster that has others.
func hamperLane1(seed uint64, h hindrance) (w *world, seated []string) {
	w = calmWorld(seed, func(w *world) bool { return len(w.workers) == 7 && len(w.topology.Lanes) == 3 })
	for _, shard := range w.laneStatus(1).Shards {
		seated = append(seated, shard.Workers...)
	}
	for _, worker := range w.workers {
		if slices.Contains(seated, worker.ID().String()) {
			h.begin(w, worker.ID())
		}
	}
	return w, seated
}

func TestALaneWhoseWorkersAllFailItGetsOthers(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, h := range hindrances[:3] {
		for _, seed := range []uint64{0, 56} {
			t.Run(fmt.Sprint(h.name, " ", seed), func(t *testing.T) {
				t.Parallel()
				w, hampered := hamperLane1(seed, h)
				if lag := w.longestLag(20 * time.Second); lag > 10*time.Second {
					t.Errorf("a hash took %v; the dead leave the roster after 6 s", lag)
				}
				for _, shard := range w.laneStatus(1).Shards {
					if len(shard.Workers) != 3 || slices.ContainsFunc(shard.Workers, func(worker string) bool { return slices.Contains(hampered, worker) }) {
						t.Fatalf("shard %d runs on %v, and %v are hampered", shard.Shard, shard.Workers, hampered)
					}
				}
			})
		}
	}
}

// Their own lane's leader passes their crossings on.
func TestWorkersThatCannotReachAnotherLaneDelayNoHash(t *testing.T) {
	t.Parallel()
	for _, other := range []model.LaneID{model.ControlLane, 2} {
		t.Run(fmt.Sprint("lane ", other), func(t *testing.T) {
			t.Parallel()
			w, _ := hamperLane1(0, cutOffFrom(other))
			if lag := w.longestLag(20 * time.Second); lag > 3*time.Second {
				t.Errorf("a hash took %v", lag)
			}
		})
	}
}

func TestTheOutageOfAnotherLaneIsNoMarkAgainstAWorker(t *testing.T) {
	t.Parallel()
	w := calmWorld(0, func(w *world) bool { return len(w.topology.Lanes) == 3 })
	end := w.net.Now() + 8*time.Second
	w.drop(func(_, to actor.Addr, _ any) bool { return to.Port == actor.LanePort(2) && w.net.Now() < end })
	for range 14 {
		if w.net.Run(time.Second); len(w.laneStatus(1).GetSlowWorkers()) > 0 {
			t.Fatalf("at %v, %v count as slow", w.net.Now(), w.laneStatus(1).GetSlowWorkers())
		}
	}
}

// The planted bug is a lane that does not say whom it hears.
func TestWorkersThatKeepTheirSeatsAreNoticed(t *testing.T) {
	t.Parallel()
	w, _ := hamperLane1(0, hindrances[2])
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if report, ok := msg.(*meshpb.LaneReport); ok {
			report.Crew = nil
		}
		return true
	})
	if w.settle(); !slices.ContainsFunc(w.result.Violations, func(v Violation) bool { return strings.Contains(v.Detail, "not finished") }) {
		t.Errorf("the planted bug went unnoticed; violations: %v", w.result.Violations)
	}
}

func TestOneNodesWordCannotKeepTheLeadMoving(t *testing.T) {
	t.Parallel()
	for role, most := range map[model.Role]int{model.Agent: 1, model.Worker: 10} {
		t.Run(role.String(), func(t *testing.T) {
			t.Parallel()
			w := calmWorld(1, anyWorld)
			liar, leaders, terms := w.net.Node(model.NodeOf(role, 2)), map[actor.Port]uint32{}, map[uint64]bool{}
			w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
				switch m := msg.(type) {
				case *meshpb.Leader:
					if m.Node == uint32(from.Node) {
						if leaders[from.Port] = m.Node; from.Port == actor.LanePort(model.ControlLane) {
							terms[m.Term] = true
						}
					}
				case *meshpb.WhoLeads:
					return from.Node != liar.ID() || len(m.Unreached) > 0
				}
				return true
			})
			var complain func()
			complain = func() {
				for lane := range w.topology.Lanes {
					port := actor.LanePort(model.LaneID(lane))
					for _, m := range w.journals {
						liar.Post(actor.Addr{Node: m.ID(), Port: port}, &meshpb.WhoLeads{Unreached: []uint32{leaders[port]}})
					}
				}
				w.net.After(50*time.Millisecond, complain)
			}
			complain()
			w.net.After(time.Second, w.workers[0].Kill)
			if lag := w.longestLag(30 * time.Second); lag > 5*time.Second || len(terms) > most {
				t.Errorf("a hash took %v, and the control lane had %d leaders", lag, len(terms))
			}
		})
	}
}

func TestWhatStandsStillIsNamedWithItsCause(t *testing.T) {
	t.Parallel()
	lose := func(w *world, kind any, port actor.Port) {
		w.drop(func(from, to actor.Addr, msg any) bool {
			return fmt.Sprintf("%T", msg) == fmt.Sprintf("%T", kind) && (from.Port == port || to.Port == port)
		})
	}
	for name, c := range map[string]struct {
		fault func(*world)
		lane  model.LaneID
		want  []string
	}{
		"nothing": {func(*world) {}, 1, nil},
		"no markers": {func(w *world) {
			lose(w, &meshpb.WatchMarkers{}, actor.LanePort(1))
			lose(w, &meshpb.Markers{}, actor.LanePort(1))
		}, 1, []string{"lane 1 has not advanced", "marker"}},
		"no reports": {func(w *world) {
			lose(w, &meshpb.LaneReport{}, actor.LanePort(1))
			lose(w, &meshpb.SharedReport{}, actor.LanePort(0))
		}, 0, []string{"chain of hashes has not advanced", "lane 1 sends no reports"}},
		"no digests": {func(w *world) { lose(w, &meshpb.Report{}, actor.LanePort(1)) }, 1, []string{"verification of lane 1 has not advanced", "shard", "worker-"}},
		"a copy cannot start": {func(w *world) {
			lose(w, &meshpb.FoundCheckpoint{}, actor.ShardPort(1, 3))
			for _, worker := range w.workers {
				worker.Kill()
				worker.Start()
			}
		}, 1, []string{"shard 3 of lane 1 on worker-", "start has not advanced", "checkpoint"}},
		"a deaf worker": {func(w *world) { hindrances[1].begin(w, w.workers[0].ID()) }, 1, []string{"worker-1 hears lane 1 late or not at all"}},
		"slow disks": {func(w *world) {
			for _, m := range w.journals {
				m.Disk().SetSpeed(disk.Speed{Sync: 1100 * time.Millisecond})
			}
		}, 0, []string{"lane 0 takes up to", "to commit", "the disk of journal-"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := calmWorld(0, func(w *world) bool { return len(w.workers) == 3 })
			c.fault(w)
			w.net.Run(stall.Limit + 4*time.Second)
			status := w.laneStatus(c.lane)
			names := func(problem string) bool {
				return !slices.ContainsFunc(c.want, func(part string) bool { return !strings.Contains(problem, part) })
			}
			if status == nil || slices.ContainsFunc(status.Problems, names) != (c.want != nil) {
				t.Errorf("the problems are %q, want %q", status.GetProblems(), c.want)
			}
		})
	}
}

func TestSoundDisksAreNotBlamedForSlowCommits(t *testing.T) {
	t.Parallel()
	w := calmWorld(0, func(w *world) bool { return len(w.workers) == 3 })
	for _, a := range w.journals {
		for _, b := range w.journals {
			if a != b {
				w.net.SetRoute(a.ID(), b.ID(), simnet.Conditions{Latency: 450 * time.Millisecond})
			}
		}
	}
	slow := false
	for range 60 {
		w.net.Run(time.Second)
		for _, problem := range w.laneStatus(0).GetProblems() {
			if slow = slow || strings.Contains(problem, "to commit"); strings.Contains(problem, "disk") {
				t.Fatalf("the problem is %q", problem)
			}
		}
	}
	if !slow {
		t.Error("the slow commits are no problem")
	}
}

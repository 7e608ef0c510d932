package sim

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/exec/gridhost"
	"github.com/reprise-grid/reprise/internal/exec/worker"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

const (
	// ringOfLanes has each part call the next, which lies in another lane.
	ringOfLanes = `
def main(args):
    if part() == 0:
        send(pid(1, 0), 0)
    while True:
        send(pid((part() + 1) % args["parts"], 0), recv(kind = "message").value + 1)
        sleep(0.05)
`
	// chime has each part tell the first the time, and takes no input.
	chime = `
def main(args):
    while True:
        if part() == 0:
            recv()
        else:
            send(pid(0, 0), 1)
            sleep(0.03)
`
	frameEvery  = 250 * time.Millisecond
	filmedEpoch = 40 * time.Millisecond
)

// film is a run in which one data lane stalls and returns, as its archivers saw it.
type film struct {
	net      *simnet.Sim
	journals []*journalMachine
	// rules are those of the founding. A switch follows at finalizeAt, unless they are the latest.
	rules      rules.Set
	finalizeAt time.Duration

	// begun is when the cluster first had a job running, and inherited how much history its logs began with.
	begun, inherited time.Duration

	stalled     model.LaneID
	from, until time.Duration
	// silenced has the lane take no input, leave no tail and never return.
	silenced bool

	// By lane, bases has what the logs begin with, entries what follows, and ledgers the result.
	bases   []wal.Snapshot
	entries [][][]byte
	ledgers []*ledger.Ledger
	packs   filmedPacks
	frames  []frame
}

// frame has each lane's count of committed entries, and what one replica's log has after those.
type frame struct {
	at        time.Duration
	sealed    model.Time
	topology  *journalpb.Topology
	committed []int
	unsure    [][][]byte
}

func (f *film) between(low, high time.Duration) time.Duration {
	return low + time.Duration(f.net.Rand().Int64N(int64(high-low)))
}

// passes cuts the stalled lane's replicas off from each other.
func (f *film) passes(from, to actor.Addr, msg any) bool {
	if _, finalizes := msg.(*meshpb.SetTopology); finalizes {
		return f.net.Now() >= f.finalizeAt
	}
	within := from.Port == actor.LanePort(f.stalled) && to.Port == from.Port && from.Node != to.Node
	return !within || f.net.Now() < f.from || f.net.Now() >= f.until
}

// filmStall draws the phase of the stall against checkpoints, segments and a switch of the rules.
func filmStall(t *testing.T, seed uint64, silenced bool) *film {
	var w *world
	for draw := firstUpgradeSeed + seed<<16; ; draw++ {
		if upgrades(draw) != (seed%3 == 1 && !silenced) {
			continue
		}
		w = newWorld(draw, nil)
		w.calm, w.unflooded = true, true
		w.tune = func(s *lane.Settings) {
			s.Epoch, s.CheckpointEvery = filmedEpoch, w.between(2*time.Second, 20*time.Second)
		}
		if w.start(); len(w.topology.Lanes) > 2 && !w.reshapes() && !w.grows() && !w.repairs() && w.workerMemory() == 0 {
			break
		}
	}
	lanes := len(w.topology.Lanes) - 1
	f := &film{net: w.net, journals: w.journals, rules: w.rules, stalled: model.LaneID(1 + w.rand.IntN(lanes)), from: w.between(8*time.Second, 18*time.Second), silenced: silenced}
	f.until, f.finalizeAt = f.from+w.between(12*time.Second, pick(w.rand, 20*time.Second, 26*time.Second, 70*time.Second)), f.from+w.between(-6*time.Second, 6*time.Second)
	w.tamper = append(w.tamper, f.passes)
	source, end := ringOfLanes, f.until+2*mostLoss
	if silenced {
		source, end, w.client.finishing = chime, f.until-frameEvery, true
	}
	var job *clientJob
	w.net.After(time.Second, func() {
		w.client.submitProgram(compileUnder(w.rules, "lanes.star", []byte(source)), &reprisev1.JobSpec{Parts: uint32(lanes), ArgsJson: fmt.Sprintf(`{"parts": %d}`, lanes)})
		job = w.client.jobs[len(w.client.jobs)-1]
		job.ending, w.client.spared = true, append(w.client.spared, job)
	})
	f.begin(t, make([]wal.Snapshot, lanes+1))
	for f.net.Now() < f.from && (job == nil || job.job.GetState() != reprisev1.JobState_JOB_STATE_RUNNING) {
		f.shootUntil(t, f.net.Now()+frameEvery)
	}
	if f.begun = f.net.Now(); silenced {
		// The first part takes inputs.
		f.stalled = model.CellOf(model.JobID(job.job.Id), 1+w.rand.IntN(lanes-1), lanes).Lane()
	}
	if f.shootUntil(t, end); len(w.result.Violations) > 0 || job.job.GetState() != reprisev1.JobState_JOB_STATE_RUNNING {
		t.Fatal(w.result.Violations, job.job)
	}
	return f
}

// filmRestored starts a cluster of three journal nodes on the disks that fill leaves, and stalls one of its lanes within its first seconds.
func filmRestored(t *testing.T, seed uint64, at time.Duration, founding *journalpb.Topology, fill func(*simnet.Node)) *film {
	f := &film{net: simnet.New(seed), rules: rules.Latest()}
	f.net.Filter = f.passes
	f.net.Run(at)
	settings, lanes := lane.Settings{Epoch: filmedEpoch, CheckpointEvery: f.between(2*time.Second, 20*time.Second), Cores: 4}, len(founding.Lanes)
	f.stalled, f.from = model.LaneID(1+f.net.Rand().IntN(lanes-1)), at+f.between(time.Second, 10*time.Second)
	f.until = f.from + f.between(12*time.Second, 20*time.Second)
	bases := make([]wal.Snapshot, lanes)
	for _, node := range founding.Nodes {
		m := new(journalMachine)
		f.journals, m.Node = append(f.journals, m), f.net.Add(model.NodeID(node.Id), func(n *simnet.Node) {
			var err error
			fill(n)
			if m.running, err = server.Open(server.Config{ID: n.ID(), Topology: founding, Disk: n.Disk(), Lanes: settings, HostGrid: new(gridhost.Spawner).Spawn}); err != nil {
				t.Fatal(err)
			}
			for id := range bases {
				bases[id] = m.running.Log().Snapshot(model.LaneID(id))
			}
			n.Spawn(actor.PortMain, m.running.Start)
		})
	}
	for i := range 3 {
		f.net.Add(model.NodeOf(model.Worker, i+1), func(n *simnet.Node) {
			n.Spawn(actor.PortWitness, func(env actor.Env) actor.Actor { return witness.New(env, n.Disk(), f.journals[0].running.Topology) })
			n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
				return worker.New(env, worker.Config{Topology: founding, Disk: n.Disk()})
			})
		})
	}
	f.begin(t, bases)
	for before := f.journals[0].running.Log().Last(model.ControlLane); f.net.Now() < f.from && len(f.entries[model.ControlLane]) <= int(before); {
		f.shootUntil(t, f.net.Now()+frameEvery)
	}
	f.begun, f.inherited = f.net.Now(), at
	f.shootUntil(t, f.until+2*mostLoss)
	for _, n := range f.net.Nodes() {
		if n.Err() != nil {
			t.Fatalf("%s of the restored cluster stopped: %v", n.ID(), n.Err())
		}
	}
	if control := f.ledgers[model.ControlLane]; len(control.Divergences) > 0 || control.Seal.Epoch > control.Chained+50 {
		t.Fatalf("the restored cluster has hashed %d epochs of %d, with the divergences %v", control.Chained, control.Seal.Epoch, control.Divergences)
	}
	return f
}

func (f *film) begin(t *testing.T, bases []wal.Snapshot) {
	f.bases, f.packs = bases, filmedPacks{}
	for id, base := range bases {
		books, err := ledger.Load(model.LaneID(id), base.Data)
		if err != nil {
			t.Fatal(err)
		}
		f.entries, f.ledgers = append(f.entries, make([][]byte, base.Index)), append(f.ledgers, books)
	}
}

func (f *film) shootUntil(t *testing.T, end time.Duration) {
	for f.net.Now() < end {
		f.net.Run(frameEvery)
		now := frame{at: f.net.Now(), topology: f.journals[0].running.Topology()}
		for id := range model.LaneID(len(f.entries)) {
			now.unsure = append(now.unsure, f.follow(t, id))
			now.committed = append(now.committed, len(f.entries[id]))
		}
		now.sealed = f.ledgers[model.ControlLane].Seal.Time
		f.frames = append(f.frames, now)
	}
}

// follow takes what a lane has committed since the last frame, and returns the most that a replica has after that.
func (f *film) follow(t *testing.T, id model.LaneID) (longest [][]byte) {
	holders := slices.DeleteFunc(slices.Clone(f.journals), func(m *journalMachine) bool { return m.running.View(id) == nil })
	for _, m := range holders {
		for entry, err := range m.running.Log().Range(id, uint64(len(f.entries[id]))+1, max(m.running.View(id).Applied(), uint64(len(f.entries[id])))+1) {
			if f.entries[id] = append(f.entries[id], entry.Data); err != nil || f.ledgers[id].Apply(entry.Index, entry.Data) != nil {
				t.Fatalf("entry %d of lane %d cannot be read or applied: %v", entry.Index, id, err)
			}
			for _, ref := range f.ledgers[id].Lasting {
				f.takePacks(id, ref)
			}
		}
	}
	for _, m := range holders {
		var unsure [][]byte
		if log, committed := m.running.Log(), uint64(len(f.entries[id])); m.running.View(id).Applied() == committed {
			for entry := range log.Range(id, committed+1, log.Last(id)+1) {
				unsure = append(unsure, entry.Data)
			}
		}
		if len(unsure) > len(longest) {
			longest = unsure
		}
	}
	return longest
}

func (f *film) takePacks(id model.LaneID, ref *journalpb.CheckpointRef) {
	for _, pack := range ref.GetLayout().GetPacks() {
		for _, m := range f.journals {
			if !f.packs.Has(pack) && m.packs(id).Has(pack) {
				f.packs[packs.IDOf(pack)], _ = m.packs(id).Read(packs.Whole(pack))
			}
		}
	}
}

type filmedPacks map[packs.ID][]byte

func (p filmedPacks) Has(pack *journalpb.Pack) bool { return p[packs.IDOf(pack)] != nil }

func (p filmedPacks) Read(_ context.Context, r packs.Range) ([]byte, error) {
	if !p.Has(r.Pack) {
		return nil, packs.ErrLost
	}
	return p[packs.IDOf(r.Pack)][r.Offset:][:r.Size], nil
}

// filmedLog is a replica's at the latest frame. Its term grows when the stall ends.
type filmedLog struct {
	entries atomic.Pointer[[][]byte]
	term    atomic.Uint64
}

func (l *filmedLog) Last(model.LaneID) uint64                  { return uint64(len(*l.entries.Load())) }
func (l *filmedLog) Term(model.LaneID, uint64) (uint64, error) { return l.term.Load() + 1, nil }

func (l *filmedLog) Range(_ model.LaneID, lo, hi uint64) iter.Seq2[wal.Entry, error] {
	entries := *l.entries.Load()
	return func(yield func(wal.Entry, error) bool) {
		for lo < hi && lo <= uint64(len(entries)) && yield(wal.Entry{Index: lo, Data: entries[lo-1]}, nil) {
			lo++
		}
	}
}

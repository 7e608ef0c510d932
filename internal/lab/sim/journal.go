package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// journal holds each entry as the first replica to commit it had it. Any other
// replica, in any later life, must have the same.
type journal struct {
	world   *world
	entries [][][]byte // by lane, then index less 1
	ledgers []*ledger.Ledger
	// lasting are the lanes' checkpoints that lie in packs for good. unheld says, by source, whether an upload was offered too soon.
	lasting []laneCheckpoint
	unheld  map[uint64]bool
	// holds are the packs that each upload has asked replicas to hold.
	holds map[uint64][]*journalpb.Pack
	// handovers has the latest of each shard and each lane.
	handovers map[actor.Port]handover
	// disputes has the time at which a gate first found two copies to differ on a reply.
	disputes map[outputID]time.Duration
	// lastActive is the latest epoch that holds an input for a machine.
	lastActive model.Epoch
	consensus  map[model.LaneID]*consensus
}

func newJournal(w *world) *journal {
	j := &journal{
		world: w, unheld: map[uint64]bool{}, holds: map[uint64][]*journalpb.Pack{}, entries: make([][][]byte, len(w.topology.Lanes)),
		handovers: map[actor.Port]handover{}, disputes: map[outputID]time.Duration{}, consensus: map[model.LaneID]*consensus{},
	}
	for lane := range w.topology.Lanes {
		j.ledgers = append(j.ledgers, ledger.New(model.LaneID(lane)))
	}
	w.tamper = append(w.tamper, j.checkClaim)
	return j
}

// compare reads what a node has committed since the last call, and reports whether it could read all.
func (j *journal) compare(m *journalMachine) bool {
	if !m.Up() || m.running == nil {
		return false
	}
	whole := true
	for _, lane := range m.running.Lanes() {
		for applied := m.running.View(lane).Applied(); m.compared[lane] < applied; {
			entries, err := m.running.Log().Entries(lane, m.compared[lane]+1, applied+1, 1<<20)
			if err != nil {
				if !errors.Is(err, wal.ErrDamaged) && j.world.healed {
					j.world.log.Info("cannot read", "node", m.ID(), "lane", lane, "index", m.compared[lane]+1, "error", err)
				}
				whole = false
				break
			}
			for _, e := range entries {
				j.note(m.ID(), lane, e)
				m.compared[lane] = e.Index
			}
		}
	}
	return whole
}

func (j *journal) note(node model.NodeID, lane model.LaneID, e wal.Entry) {
	for int(lane) >= len(j.entries) {
		j.entries, j.ledgers = append(j.entries, nil), append(j.ledgers, ledger.New(model.LaneID(len(j.ledgers))))
	}
	if known := j.entries[lane]; e.Index <= uint64(len(known)) {
		if !bytes.Equal(known[e.Index-1], e.Data) {
			j.world.violated(Saved, "%s committed another entry %d of lane %d than its peers", node, e.Index, lane)
		}
		return
	}
	j.entries[lane] = append(j.entries[lane], e.Data)
	j.consensusOf(lane).noteEntry(e)
	if err := j.ledgers[lane].Apply(e.Index, e.Data); err != nil {
		j.world.violated(Saved, "%v", err)
	}
	j.noteCheckpoints(lane)
	j.world.checkDivergences(j.ledgers[lane].Divergences)
	j.world.checkFollowed(e.Data)
	for in := range model.Inputs(e.Data) {
		if in.Kind == model.KindSeal {
			seal, _ := in.Seal() // The ledger has read it.
			j.world.checkLeap(seal)
			j.world.checkTime(j.ledgers[lane].Seal.Time)
		}
		if in.Kind.ForMachines() && in.Kind != model.KindSeal && in.Kind != model.KindMarker {
			j.lastActive = max(j.lastActive, j.ledgers[lane].Seal.Epoch+1)
		}
	}
}

// checkReplicas demands that every replica can read every entry from its own
// disk, which it may first have to repair from its peers.
func (j *journal) checkReplicas() {
	w := j.world
	want := make([]uint64, len(j.entries))
	for lane, entries := range j.entries {
		want[lane] = uint64(len(entries))
	}
	for _, m := range w.journals {
		if w.absent(m.ID()) {
			continue
		}
		clear(m.compared)
		complete := func() bool {
			j.compare(m)
			for lane, config := range w.latestTopology().Lanes {
				if slices.Contains(config.Replicas, uint32(m.ID())) && m.compared[model.LaneID(lane)] < want[lane] {
					return false
				}
			}
			return true
		}
		for deadline := w.net.Now() + healedWithin; !complete(); w.net.Run(200 * time.Millisecond) {
			if w.net.Now() > deadline {
				w.violated(Saved, "%s can read its lanes only through %v, not %v", m.ID(), m.compared, want)
				return
			}
		}
	}
}

func (j *journal) describe() string {
	parts := []string{fmt.Sprintf("active through %d, chained %d, settled %d", j.lastActive, j.ledgers[0].Chained, j.ledgers[0].Seal.Settled)}
	for _, l := range j.ledgers {
		parts = append(parts, fmt.Sprintf("lane %d at epoch %d, verified %d", l.Lane, l.Seal.Epoch, l.Verified))
	}
	return strings.Join(parts, "; ")
}

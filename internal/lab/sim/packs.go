package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func (m *journalMachine) packs(lane model.LaneID) packs.Files {
	return packs.Files{FS: m.Disk(), Lane: lane}
}

// readPacked takes a lasting checkpoint from whichever disks have its packs.
func (p *past) readPacked(lane model.LaneID, chunk *journalpb.Chunk) {
	data, err := stored.Read(packs.Open(chunk.Layout, func(r packs.Range) ([]byte, error) {
		for _, m := range p.world.journals {
			if data, err := m.packs(lane).Read(r); err == nil {
				return data, nil
			}
		}
		return nil, packs.ErrLost
	}))
	if !errors.Is(err, packs.ErrLost) && !chunk.Layout.Passing {
		p.addCheckpoint(lane, chunk, data)
	}
}

// addCheckpoint leaves out one that fails its check, as a node's index does. None may fail unless a bit has flipped.
func (p *past) addCheckpoint(lane model.LaneID, c *journalpb.Chunk, data []byte) {
	ref := &journalpb.CheckpointRef{Shard: c.Shard, Epoch: c.Epoch, ResumeIndex: c.ResumeIndex, Digest: c.Digest}
	if id := (shardID{lane, int(c.Shard)}); packs.Check(lane, ref, stored.Memory(data)) == nil {
		p.checkpoints[id] = append(p.checkpoints[id], savedCheckpoint{model.Epoch(c.Epoch), data})
	} else if len(p.world.corrupted) == 0 {
		p.world.violated(Replay, "the checkpoint of lane %d, shard %d, epoch %d does not match its digest", lane, c.Shard, c.Epoch)
	}
}

// checkPacks demands that every replica comes to hold every lasting checkpoint that the lane has named.
func (j *journal) checkPacks() {
	w, named := j.world, slices.Clone(j.lasting)
	for deadline := w.net.Now() + healedWithin; len(named) > 0; {
		c := named[0]
		switch lacking := j.lacking(c); {
		case lacking == 0:
			named = named[1:]
			w.result.Coverage.Packed++
		case w.net.Now() > deadline:
			w.violated(Saved, "%s lacks the checkpoint of lane %d, shard %d, epoch %d", lacking, c.lane, c.Shard, c.Epoch)
			return
		default:
			w.net.Run(200 * time.Millisecond)
		}
	}
}

type laneCheckpoint struct {
	lane model.LaneID
	*journalpb.CheckpointRef
}

// lacking returns a replica that cannot read a checkpoint, or 0. It has them repair it, as their scrubs would.
func (j *journal) lacking(c laneCheckpoint) (lacking model.NodeID) {
	w := j.world
	for _, m := range w.journals {
		if w.absent(m.ID()) || !slices.Contains(w.latestTopology().Lanes[c.lane].Replicas, uint32(m.ID())) {
			continue
		}
		for _, pack := range c.Layout.Packs {
			if _, err := m.packs(c.lane).Read(packs.Whole(pack)); err != nil {
				m.Post(actor.Addr{Node: m.ID(), Port: actor.PacksPort(c.lane)}, packs.Repair{Pack: pack})
				lacking = m.ID()
			}
		}
	}
	return lacking
}

// checkClaim demands that a replica has the packs on its disk by the time that it says so.
func (j *journal) checkClaim(from, _ actor.Addr, msg any) bool {
	switch m := msg.(type) {
	case *meshpb.HoldPacks:
		j.holds[m.Upload] = m.Packs
	case *meshpb.HeldPacks:
		asked := j.holds[m.Upload]
		for lane := range j.ledgers {
			files := packs.Files{FS: j.world.net.Node(from.Node).Disk(), Lane: model.LaneID(lane)}
			lacks := func(p *journalpb.Pack) bool { return !files.Has(p) }
			if from.Port == actor.PacksPort(files.Lane) && slices.ContainsFunc(asked[:min(int(m.Count), len(asked))], lacks) {
				j.world.violated(Saved, "%s claims a pack of lane %d before it has it", from.Node, lane)
			}
		}
	}
	return true
}

// noteOffer looks for the packs of a layout as it is first offered. A minority of the disks that held them may have been wiped since.
func (j *journal) noteOffer(to actor.Addr, msg any) {
	offer, _ := msg.(*meshpb.Offer)
	lane, _ := to.Port.Lane()
	for in := range model.Inputs(offer.GetInputs()) {
		if _, seen := j.unheld[in.Source]; in.Kind != model.KindChunk || seen {
			return
		}
		j.unheld[in.Source] = slices.ContainsFunc(must[journalpb.Chunk](in.Body).Layout.GetPacks(), func(p *journalpb.Pack) bool {
			return !slices.ContainsFunc(j.world.journals, func(m *journalMachine) bool { return m.packs(lane).Has(p) })
		})
	}
}

// noteCheckpoints takes the checkpoints that a lane's latest entry has named.
func (j *journal) noteCheckpoints(lane model.LaneID) {
	books := j.ledgers[lane]
	for _, ref := range books.Checkpoints {
		if ref.GetLayout() == nil || ref.Indexes[0] != books.Index {
			continue
		}
		if j.unheld[ref.Source] {
			j.world.violated(Saved, "lane %d names a checkpoint of shard %d that no disk held", lane, ref.Shard)
		}
		if !ref.Layout.Passing {
			j.lasting = append(j.lasting, laneCheckpoint{lane, ref})
		}
	}
}

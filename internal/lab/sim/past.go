package sim

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// past is the finished run, read from the committed entries by the plainest
// means: one pass over each lane, with its carried bytes.
type past struct {
	world *world
	head  history.Head
	// fromStart leaves out the checkpoints, whose disks may still be failing.
	fromStart bool

	inputs      [][]placed           // by lane: what the machines saw
	digests     [][]model.CellDigest // by lane: what was saved live
	hashes      []model.Hash         // by epoch less 1
	times       []model.Time         // likewise
	lanes       []int                // likewise
	doubted     []bool               // likewise
	checkpoints map[shardID][]savedCheckpoint

	// What the machines derive from inputs.
	blocks    []block
	crossings []model.Input
	outputs   map[outputID]*meshpb.Output
	faults    []*reprisev1.Fault
	// jobs are by id, each as the grid last described it. A number that was skipped has nil.
	jobs []*reprisev1.Job
}

// placed is an input and the epoch that it lies in.
type placed struct {
	model.Input
	in model.Epoch
}

type shardID struct {
	lane  model.LaneID
	shard int
}

type savedCheckpoint struct {
	epoch model.Epoch
	data  []byte
}

type block struct {
	model.CellDigest
	data    []byte
	records []*reprisev1.Record
}

func must[M any, P interface {
	*M
	proto.Message
}](data []byte) P {
	msg := P(new(M))
	if err := proto.Unmarshal(data, msg); err != nil {
		panic(fmt.Errorf("the journal holds a malformed %T: %w", msg, err))
	}
	return msg
}

func emptyPast(w *world) *past {
	control := w.journal.ledgers[0]
	lanes := len(w.journal.entries)
	return &past{
		world: w, head: history.Head{Chained: control.Chained, Topology: w.latestTopology(), Divergences: control.Divergences},
		inputs: make([][]placed, lanes), digests: make([][]model.CellDigest, lanes), checkpoints: map[shardID][]savedCheckpoint{},
		outputs: map[outputID]*meshpb.Output{},
	}
}

func (p *past) readLanes() {
	for lane, entries := range p.world.journal.entries {
		p.read(model.LaneID(lane), entries)
	}
}

func newPast(w *world) *past {
	p := emptyPast(w)
	p.readLanes()
	p.runGrid()
	for _, inputs := range p.inputs[1:] {
		p.runCells(inputs)
	}
	slices.SortFunc(p.blocks, func(a, b block) int { return model.CompareDigests(a.CellDigest, b.CellDigest) })
	if w.misread != nil {
		w.misread(p)
	}
	return p
}

func (p *past) read(lane model.LaneID, entries [][]byte) {
	var epoch model.Epoch
	if lane == model.ControlLane {
		epoch = 1
	}
	for _, entry := range entries {
		for in := range model.Inputs(entry) {
			if in.Kind == model.KindMarker {
				epoch = in.Epoch
			}
			if in.Kind.ForMachines() && epoch <= p.head.Chained {
				p.inputs[lane] = append(p.inputs[lane], placed{*in, epoch})
			}
			switch in.Kind {
			case model.KindSeal:
				epoch = in.Epoch + 1
			case model.KindDigests:
				digests, _ := model.ReadDigests(must[journalpb.Digests](in.Body).Cells)
				p.digests[lane] = append(p.digests[lane], digests...)
			case model.KindHashes:
				p.hashes = append(p.hashes, model.SplitHashes(must[journalpb.Hashes](in.Body).Hashes)...)
			case model.KindChunk:
				chunk := must[journalpb.Chunk](in.Body)
				if p.fromStart {
					continue
				}
				if chunk.Layout != nil {
					p.readPacked(lane, chunk)
				} else {
					p.addCheckpoint(lane, chunk, chunk.Data)
				}
			default:
			}
		}
	}
}

func (p *past) runGrid() {
	g := grid.New()
	for _, in := range p.inputs[0] {
		seal, err := in.Seal()
		if in.Kind != model.KindSeal || err != nil {
			g.Apply(&in.Input)
			continue
		}
		p.times, p.lanes, p.doubted = append(p.times, seal.Time), append(p.lanes, seal.Lanes), append(p.doubted, seal.Doubted)
		outcome := g.Seal(seal)
		if len(outcome.Records) > 0 {
			p.Block(model.CellDigest{Epoch: seal.Epoch, Digest: record.Digest(outcome.Records)}, outcome.Records)
		}
		for _, job := range outcome.Jobs {
			p.jobs = append(p.jobs, make([]*reprisev1.Job, max(0, int(job.Id)+1-len(p.jobs)))...)
			p.jobs[job.Id] = job
		}
		for _, fault := range outcome.Faults {
			p.faults = append(slices.DeleteFunc(p.faults, func(f *reprisev1.Fault) bool { return f.Id == fault.Id }), fault)
		}
	}
}

func (p *past) runCells(inputs []placed) {
	cells := shard.New(new(cell.Programs), p)
	cells.SkipCheckpoints()
	for _, in := range inputs {
		if err := cells.Push(&in.Input); err != nil {
			panic(err)
		}
	}
	cells.End()
	for cells.Run(math.MaxInt32) {
	}
}

// Block implements shard.Sink, like the three methods after it.
func (p *past) Block(digest model.CellDigest, data []byte) {
	records, err := record.Decode(data)
	if err != nil {
		panic(err)
	}
	p.blocks = append(p.blocks, block{digest, slices.Clone(data), records})
}

func (p *past) Crossing(in *model.Input, _ bool) { p.crossings = append(p.crossings, *in) }

func (p *past) Output(out *meshpb.Output) { p.outputs[idOf(out)] = out }

func (*past) Checkpoint(model.Epoch, shard.State) {}

package replay

import (
	"context"
	"slices"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// slicing cuts each shard into that many slices, so that a replay can use more
// workers than there are shards. Shards and slices are numbered lane by lane.
type slicing int

func (s slicing) perLane() int { return int(s) * model.ShardsPerLane }

func (s slicing) sliceOf(id model.CellID) int {
	scattered := uint64(id) * 0xd1342543de82ef95 >> 40
	return s.firstOfShard(id) + int(scattered%uint64(s))
}

// firstOfShard returns the first slice of a cell's shard.
func (s slicing) firstOfShard(id model.CellID) int { return shardOf(id) * int(s) }

func (s slicing) laneOf(slice int) int { return 1 + slice/s.perLane() }

func shardOf(id model.CellID) int { return (int(id.Lane())-1)*model.ShardsPerLane + id.Shard() }

func laneOfShard(shard int) model.LaneID { return model.LaneID(1 + shard/model.ShardsPerLane) }

// sharesFor returns how many workers the cells are dealt to. Only a few cells are
// busy in any one epoch, so threads need several shares each to even out the load.
func sharesFor(options Options) int {
	const sharesPerThread, enoughShares, sharesPerMachine = 4, 256, 32
	switch {
	case options.Origin != nil:
		return len(options.Machines)
	case len(options.Machines) > 0:
		return sharesPerMachine * len(options.Machines)
	case options.Workers <= 1 || len(options.Command) > 0:
		return max(options.Workers, 1)
	}
	return max(options.Workers, min(options.Workers*sharesPerThread, enoughShares))
}

// nobody stands for the worker of a cell that is not dealt.
const nobody = -1

// deal says which worker runs each cell of the shards from first up to end.
type deal struct {
	slicing
	first, end, workers int
	// inRuns gives each worker neighbouring slices, and so few lanes. Otherwise they go round.
	inRuns bool
}

// dealRound cuts shards finely enough for workers to get about equal shares.
func dealRound(first, end, workers int) deal {
	const enoughPerWorker = 8
	shards, split := max(end-first, 1), 1
	for shards*split%workers != 0 && shards*split < enoughPerWorker*workers {
		split++
	}
	return deal{slicing: slicing(split), first: first, end: end, workers: workers}
}

// dealToMachines gives each machine neighbouring shards.
func dealToMachines(shards, machines int) deal {
	return deal{slicing: 1, end: shards, workers: machines, inRuns: true}
}

// runOf returns a machine's first shard, and the one after its last.
func (d deal) runOf(machine int) (first, end int) {
	before := func(machine int) int { return (machine*d.end + d.workers - 1) / d.workers }
	return before(machine), before(machine + 1)
}

func (d deal) workerOfSlice(slice int) int {
	place, count := slice-d.first*int(d.slicing), (d.end-d.first)*int(d.slicing)
	switch {
	case place < 0 || place >= count:
		return nobody
	case d.inRuns:
		return place * d.workers / count
	}
	return place % d.workers
}

func (d deal) workerOf(id model.CellID) int { return d.workerOfSlice(d.sliceOf(id)) }

// addDecision packs a decision for each worker who is to get it. A program that a shard keeps goes to all who run a slice of it.
func (d deal) addDecision(byWorker [][]byte, decision *model.Input) {
	first, count := d.sliceOf(decision.Cell), 1
	if d.slicing > 1 && starts.Of(decision).GetKeepProgram() {
		first, count = d.firstOfShard(decision.Cell), min(int(d.slicing), d.workers)
	}
	for slice := first; slice < first+count; slice++ {
		if w := d.workerOfSlice(slice); w != nobody {
			byWorker[w] = decision.Append(byWorker[w])
		}
	}
}

// parcel is packed crossings for one worker, or for nobody.
type parcel struct {
	to     int
	packed []byte
}

// bins gathers packed inputs by worker, in buffers that it uses again.
type bins struct {
	// buffers begins with nobody's.
	buffers [][]byte
	used    []int
	size    int
}

var spareBins = sync.Pool{New: func() any { return new(bins) }}

func (b *bins) add(to int, packed []byte) {
	for len(b.buffers) <= to+1 {
		b.buffers = append(b.buffers, nil)
	}
	if len(b.buffers[to+1]) == 0 {
		b.used = append(b.used, to)
	}
	b.buffers[to+1], b.size = append(b.buffers[to+1], packed...), b.size+len(packed)
}

// take empties the bins into parcels that share one allocation.
func (b *bins) take() []parcel {
	parcels, all := make([]parcel, len(b.used)), make([]byte, 0, b.size)
	for i, to := range b.used {
		start := len(all)
		all = append(all, b.buffers[to+1]...)
		parcels[i] = parcel{to, slices.Clip(all[start:])}
	}
	b.empty()
	return parcels
}

func (b *bins) empty() {
	for _, to := range b.used {
		b.buffers[to+1] = b.buffers[to+1][:0]
	}
	b.used, b.size = b.used[:0], 0
}

// sort divides packed crossings by who runs their destinations, keeping their order.
func (d deal) sort(crossings []byte) (parcels []parcel) {
	b := spareBins.Get().(*bins)
	defer spareBins.Put(b)
	for in, packed := range model.Inputs(crossings) {
		b.add(d.workerOf(in.Cell), packed)
	}
	if len(b.used) == 1 {
		parcels = []parcel{{b.used[0], crossings}}
		b.empty()
		return parcels
	}
	return b.take()
}

// load reads the checkpoints of the dealt shards. It returns each worker's setup, like
// the given one but for its slices, and the crossings that were in flight from each shard.
func (d deal) load(ctx context.Context, r *reader, like *journalpb.ReplaySetup) (setups []*journalpb.ReplaySetup, outboxes [][]byte, _ error) {
	split := int(d.slicing)
	states, outboxes := make([][]byte, (d.end-d.first)*split), make([][]byte, d.end-d.first)
	err := r.each(ctx, len(outboxes), func(ctx context.Context, i int) error {
		shard := d.first + i
		checkpoint, err := r.checkpoint(ctx, laneOfShard(shard), shard%model.ShardsPerLane)
		if err != nil {
			return err
		}
		parts, err := history.SplitState(stored.Memory(checkpoint.GetState()), split, func(id model.CellID) int { return d.sliceOf(id) - shard*split })
		copy(states[i*split:], parts)
		outboxes[i] = checkpoint.GetOutbox()
		return err
	})
	for range d.workers {
		setups = append(setups, &journalpb.ReplaySetup{From: like.From, SaveAt: like.SaveAt, Split: uint32(split), KeptBytes: like.KeptBytes / uint64(d.workers)})
	}
	for i, state := range states {
		slice := d.first*split + i
		setup := setups[d.workerOfSlice(slice)]
		setup.Slices = append(setup.Slices, &journalpb.ReplaySlice{Index: uint32(slice), State: state})
	}
	return setups, outboxes, err
}

package replay

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/contain"
)

const (
	// One stream reads about ten times as fast as a busy lane is written. So a chunk
	// is read in at least minStreams, each of which takes about streamBytes.
	minStreams       = 4
	streamBytes      = 4 << 20
	maxChunkBytes    = 64 << 20
	firstChunkEpochs = 8
	maxChunkEpochs   = 512
)

// epochInputs is what the journal holds for one epoch.
type epochInputs struct {
	seal model.Seal
	// control holds the packed inputs before the seal.
	control []byte
	// lanes holds the data lanes, from lane 1.
	lanes []laneInputs
	// hash is the one that was saved live.
	hash model.Hash
}

type laneInputs struct {
	marker []byte
	// decided names the reader's cells that had decisions.
	decided []model.CellID
	// parcels hold the packed inputs of the reader's workers.
	parcels []parcel
}

func (l *laneInputs) inputsOf(worker int) []byte {
	if at := slices.IndexFunc(l.parcels, func(p parcel) bool { return p.to == worker }); at >= 0 {
		return l.parcels[at].packed
	}
	return nil
}

// reader reads the lanes of a span of the history, a chunk of epochs at a time.
// Of decisions, which the grid derives, it only notes whom they were for.
type reader struct {
	src  history.Source
	head history.Head
	// The epochs after from, through the given one.
	from, through model.Epoch
	// carried keeps the bodies of all crossings, not only the control lane's and those that count as recorded.
	carried bool
	// bare leaves out the control lane's too.
	bare bool
	// patient does not even note whom decisions were for.
	patient bool
	// serial starts no goroutines.
	serial bool
	// deal sorts the inputs of the data lanes into bins. Those with none of its shards are not read, nor without control, the control lane.
	deal    deal
	control bool

	next        model.Epoch
	chunkEpochs model.Epoch
	// chunkBytes is the size of the latest chunk.
	chunkBytes int
}

// newReader checks that a replay can start at from. A from of 0 means the horizon, and a through of 0, as far as hashes are saved.
func newReader(ctx context.Context, src history.Source, from, through model.Epoch) (*reader, error) {
	head, err := src.Head(ctx)
	if err != nil {
		return nil, fmt.Errorf("find the end of the history: %w", err)
	}
	if through == 0 {
		through = head.Chained
	}
	if from != 0 && from < head.Horizon || through < head.Horizon {
		return nil, history.Expired(head.Horizon)
	}
	if from = max(from, head.Horizon); through < from {
		return nil, fmt.Errorf("the replay would end at epoch %d, before its start at %d; choose an earlier checkpoint", through, from)
	}
	if from != 0 {
		checkpoints, err := src.Checkpoints(ctx)
		if err != nil {
			return nil, fmt.Errorf("list the checkpoints: %w", err)
		}
		if i, found := slices.BinarySearch(checkpoints, from); !found {
			earlier := append([]model.Epoch{0}, checkpoints...)[i]
			return nil, fmt.Errorf("there is no checkpoint of the whole grid at epoch %d; start at epoch %d", from, earlier)
		}
	}
	return (&reader{src: src, head: head}).span(from, through), nil
}

// span returns a reader of some of the epochs, which sees the same head.
func (r *reader) span(from, through model.Epoch) *reader {
	return &reader{
		src: r.src, head: r.head, bare: r.bare, patient: r.patient, from: from, through: through, next: from + 1, chunkEpochs: firstChunkEpochs,
	}
}

// only says what to read.
func (r *reader) only(d deal, control bool) { r.deal, r.control = d, control }

// lanesRead returns the first data lane that is read, and the one after the last.
func (r *reader) lanesRead() (first, end model.LaneID) {
	if r.deal.first == r.deal.end {
		return 1, 1
	}
	return laneOfShard(r.deal.first), laneOfShard(r.deal.end-1) + 1
}

func (r *reader) dataLanes() int { return max(len(r.head.Topology.GetLanes())-1, 0) }

func (r *reader) firstEpoch(lane model.LaneID) model.Epoch {
	if lane == model.ControlLane {
		return 1
	}
	return model.Epoch(r.head.Topology.Lanes[lane].AfterEpoch) + 1
}

// checkpoint returns a shard's state where the replay starts.
func (r *reader) checkpoint(ctx context.Context, lane model.LaneID, shard int) (*journalpb.ShardCheckpoint, error) {
	if r.from < r.firstEpoch(lane) {
		return &journalpb.ShardCheckpoint{}, nil
	}
	epoch, checkpoint, err := r.src.Checkpoint(ctx, lane, shard, r.from)
	if err != nil {
		return nil, fmt.Errorf("read the checkpoint of lane %d shard %d: %w", lane, shard, err)
	}
	if epoch != r.from || model.Validate(checkpoint.GetOutbox()) != nil {
		return nil, &unsoundError{lane: lane, shard: shard, wanted: r.from, before: min(epoch, r.from-1)}
	}
	return checkpoint, nil
}

// recorded reports whether a divergence has made a crossing's carried bytes an input of their own.
func (r *reader) recorded(in *model.Input) bool {
	return !history.Derivable(in, r.head.Divergences)
}

// each calls do with every number below n, and returns the first error.
func (r *reader) each(ctx context.Context, n int, do func(ctx context.Context, i int) error) error {
	const readsAtOnce = 32
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i := range n {
		if !r.serial {
			group.Go(contain.Func(func() error { return do(ctx, i) }))
		} else if err := do(ctx, i); err != nil {
			_ = group.Wait() // only to release its context
			return err
		}
	}
	return group.Wait()
}

// read returns the next epochs, or none at the end.
func (r *reader) read(ctx context.Context) ([]epochInputs, error) {
	if r.next > r.through {
		return nil, nil
	}
	first := r.next
	epochs := make([]epochInputs, min(r.chunkEpochs, r.through-first+1))
	for i := range epochs {
		epochs[i].lanes = make([]laneInputs, r.dataLanes())
	}
	streams := r.streamsOf(len(epochs))
	sizes := make([]int, len(streams))
	err := r.each(ctx, len(streams)+1, func(ctx context.Context, i int) (err error) {
		if i == len(streams) {
			return r.readHashes(ctx, first, epochs)
		}
		s, from := streams[i], first+model.Epoch(streams[i].lo)
		if sizes[i], err = r.readLane(ctx, s.lane, from, epochs[s.lo:s.hi]); err != nil {
			return fmt.Errorf("read lane %d from epoch %d: %w", s.lane, from, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for i := 0; i < len(epochs) && r.control; i++ {
		if err := r.check(&epochs[i]); err != nil {
			return nil, err
		}
	}
	size := 1
	for _, s := range sizes {
		size += s
	}
	r.chunkBytes = size
	r.next += model.Epoch(len(epochs))
	r.chunkEpochs = model.Epoch(max(min(len(epochs)*min(streamBytes*max(len(streams)-1, minStreams), maxChunkBytes)/size, 2*len(epochs), maxChunkEpochs), 1))
	return epochs, nil
}

// stream is one lane's part of some of a chunk's epochs.
type stream struct {
	lane   model.LaneID
	lo, hi int
}

func (r *reader) streamsOf(epochs int) []stream {
	var streams []stream
	if r.control {
		streams = append(streams, stream{model.ControlLane, 0, epochs})
	}
	first, end := r.lanesRead()
	for lane, lanes := first, int(end-first); lane < end; lane++ {
		pieces := min((minStreams+lanes-1)/lanes, epochs)
		for i := range pieces {
			streams = append(streams, stream{lane, i * epochs / pieces, (i + 1) * epochs / pieces})
		}
	}
	return streams
}

func (r *reader) readHashes(ctx context.Context, first model.Epoch, epochs []epochInputs) error {
	if !r.control {
		return nil
	}
	hashes, err := savedHashes(ctx, r.src, first, len(epochs))
	for i := range hashes {
		epochs[i].hash = hashes[i]
	}
	return err
}

func savedHashes(ctx context.Context, src history.Source, first model.Epoch, count int) ([]model.Hash, error) {
	hashes, err := src.Hashes(ctx, first, first+model.Epoch(count)-1)
	if err == nil && len(hashes) != count {
		err = fmt.Errorf("got %d of %d", len(hashes), count)
	}
	if err != nil {
		return nil, fmt.Errorf("read the saved hashes from epoch %d: %w", first, err)
	}
	return hashes, nil
}

// check makes sure that every lane that was read repeats the epoch's seal.
func (r *reader) check(e *epochInputs) error {
	if e.seal.Lanes > len(e.lanes) {
		return fmt.Errorf("epoch %d has %d data lanes, but the history has %d", e.seal.Epoch, e.seal.Lanes, len(e.lanes))
	}
	e.lanes = e.lanes[:e.seal.Lanes]
	seal := e.seal.Input(model.KindMarker)
	for lane, end := r.lanesRead(); lane < end && int(lane) <= len(e.lanes); lane++ {
		if !bytes.Equal(e.lanes[lane-1].marker, seal.Body) {
			return fmt.Errorf("the history is damaged: marker %d of lane %d does not repeat its seal", e.seal.Epoch, lane)
		}
	}
	return nil
}

// readLane fills in one lane's part of each epoch, and returns the bytes that it read.
func (r *reader) readLane(ctx context.Context, lane model.LaneID, first model.Epoch, epochs []epochInputs) (size int, err error) {
	from, last := max(first, r.firstEpoch(lane)), first+model.Epoch(len(epochs))-1
	if from > last {
		return 0, nil
	}
	due := from // the next seal or marker
	carried := r.carried || lane == model.ControlLane && !r.bare
	open := spareBins.Get().(*bins)
	defer spareBins.Put(open)
	endEpoch := func() {
		if len(open.used) > 0 {
			epochs[due-1-first].lanes[lane-1].parcels = open.take()
		}
	}
	defer endEpoch()
	err = r.src.Lane(ctx, lane, from, last, carried, eachInput(func(in *model.Input, packed []byte) error {
		size += len(packed)
		if in.Kind == model.KindCrossing && len(in.Body) > 0 && !carried && !r.recorded(in) {
			in.Body = nil
			packed = in.Append(nil)
		}
		switch boundary := in.Kind == model.KindSeal || in.Kind == model.KindMarker; {
		case in.Kind == model.KindDecision:
			if lane == model.ControlLane || r.patient || due == from || in.Cell.Lane() != lane || r.deal.workerOf(in.Cell) == nobody {
				return nil
			}
			inputs := &epochs[due-1-first].lanes[lane-1]
			inputs.decided = append(inputs.decided, in.Cell)
		case !in.Kind.ForMachines():
			return nil
		case boundary && in.Epoch != due, due > last && (boundary || lane == model.ControlLane):
			return fmt.Errorf("an input of epoch %d lies where the start or end of epoch %d is due", in.Epoch, due)
		case lane == model.ControlLane:
			e := &epochs[due-first]
			if !boundary {
				e.control = append(e.control, packed...)
				return nil
			}
			due++
			var err error
			e.seal, err = in.Seal()
			return err
		case boundary:
			endEpoch()
			epochs[due-first].lanes[lane-1].marker = in.Body
			due++
		case due == from || in.Cell.Lane() != lane:
			return fmt.Errorf("an input for %v lies before its marker or in the wrong lane", in.Cell)
		default:
			if to := r.deal.workerOf(in.Cell); to != nobody {
				open.add(to, packed)
			}
		}
		return nil
	}))
	if err == nil && due != last+1 {
		err = fmt.Errorf("it ends before epoch %d", due)
	}
	return size, err
}

// eachInput turns a handler of single inputs into one that a Source can call.
func eachInput(handle func(in *model.Input, packed []byte) error) func([]byte) error {
	return func(inputs []byte) error {
		rest := len(inputs)
		for in, packed := range model.Inputs(inputs) {
			rest -= len(packed)
			if err := handle(in, packed); err != nil {
				return err
			}
		}
		if rest != 0 {
			return model.ErrMalformed
		}
		return nil
	}
}

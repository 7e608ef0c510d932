package records

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
)

const (
	// batchDigests is about how many digests a query holds at once.
	batchDigests = 32 << 10
	// batchBytes is about how much of the cache it holds at once.
	batchBytes      = 16 << 20
	parallelFetches = 16
	// A reader that takes slowAfter over one response is charged for the query's blocks, if those are over freeBytes.
	slowAfter, freeBytes = 250 * time.Millisecond, 128 << 10
)

var errBatchFull = errors.New("the batch is full")

// reader is one query in progress. It works through batches of epochs.
type reader struct {
	*Service
	src Source
	ctx context.Context
	// cells are those asked for, unless everything is.
	cells      []model.CellID
	everything bool
	// filter names the blocks that need not be read.
	filter record.Filter
	probe  record.Probe
	out    *responder
	// done is the epoch through which all has been sent, and last is where the query ends.
	done, last atomic.Uint64

	shards map[shardID]*cursor
	// held is the sum of the cursors' bytes.
	held   atomic.Int64
	charge func(bytes int) (release func())
	// derivations ends every derivation in progress when it is cancelled.
	derivations       context.Context
	cancelDerivations context.CancelFunc
	// inTurn says that there was no room to derive all shards side by side.
	inTurn bool
}

func newReader(ctx context.Context, s *Service, query Query, kinds record.Filter, send func(*reprisev1.LogsResponse) error) *reader {
	r := &reader{Service: s, src: query.Source, ctx: ctx, filter: cmp.Or(query.Blocks, kinds), probe: query.Probe, shards: map[shardID]*cursor{}, charge: query.Charge}
	r.derivations, r.cancelDerivations = context.WithCancel(ctx)
	r.out = &responder{clock: clock{src: r.src}, kinds: kinds, binary: query.Binary, whole: query.Whole, send: func(response *reprisev1.LogsResponse) error {
		// A derivation holds a whole shard in memory, which a stalled reader must not keep.
		stalled := time.AfterFunc(stalledAfter, r.cancelDerivations)
		err := r.handOver(func() error { return send(response) })
		if !stalled.Stop() {
			r.stopDeriving()
			r.derivations, r.cancelDerivations = context.WithCancel(ctx)
		}
		return err
	}}
	if query.Raw != nil {
		r.out.raw = func(d model.CellDigest, block []byte) error {
			return r.handOver(func() error { return query.Raw(d, block) })
		}
	}
	switch job := query.Job; {
	case job == nil && query.Request.GetGridOnly():
		r.cells = []model.CellID{model.Grid}
	case job == nil:
		r.everything = true
	default:
		r.cells = CellsOf(job)
	}
	return r
}

// handOver runs a step that may wait for the reader.
func (r *reader) handOver(step func() error) error {
	if held := r.held.Load(); held > freeBytes && r.charge != nil {
		charged := make(chan func(), 1)
		slow := time.AfterFunc(slowAfter, func() { charged <- r.charge(int(held)) })
		defer func() {
			if !slow.Stop() {
				(<-charged)()
			}
		}()
	}
	return step()
}

// CellsOf lists a job's cells, by part. One that was refused has none.
func CellsOf(job *reprisev1.Job) (cells []model.CellID) {
	if job.Lanes > 0 && job.State != reprisev1.JobState_JOB_STATE_REFUSED {
		for part := range max(int(job.GetSpec().GetParts()), 1) {
			cells = append(cells, model.CellOf(model.JobID(job.Id), part, int(job.Lanes)))
		}
	}
	return cells
}

func (r *reader) stopDeriving() {
	r.cancelDerivations()
	for _, c := range r.shards {
		c.stopDeriving()
	}
}

func (r *reader) run(from model.Epoch, head history.Head) error {
	if last := model.Epoch(r.last.Load()); from > last {
		// Even an empty answer says how far it reaches.
		return r.out.flush(r.ctx, min(last, head.Chained))
	}
	for from <= model.Epoch(r.last.Load()) {
		if from > head.Chained {
			pace := followPace
			if model.Epoch(r.last.Load()) == forever {
				pace = r.stretch(pace)
			}
			history.Sleep(r.ctx, pace)
			var err error
			if head, err = r.src.Await(r.ctx, from); err != nil {
				return err
			}
		}
		digests, through, err := r.batch(head, from, max(from, min(head.Chained, model.Epoch(r.last.Load()))))
		if err == nil {
			err = r.send(digests, through)
		}
		if err != nil {
			return err
		}
		r.done.Store(uint64(through))
		from = through + 1
	}
	return nil
}

// batch returns the digests, in order, of as many of those epochs as fit.
func (r *reader) batch(head history.Head, from, through model.Epoch) ([]model.CellDigest, model.Epoch, error) {
	streams := len(r.cells)
	if r.everything {
		streams = len(head.Topology.GetLanes())
	}
	var digests []model.CellDigest
	for i := range streams {
		limit := len(digests) + max(batchDigests/streams, 1)
		// A piece holds whole epochs, so the batch can end with any epoch of it.
		collect := func(piece []model.CellDigest) error {
			piece = slices.DeleteFunc(piece, func(d model.CellDigest) bool { return r.filter.Excludes(d.Contents) })
			if digests = append(digests, piece...); len(digests) < limit {
				return nil
			}
			through = digests[limit-1].Epoch
			return errBatchFull
		}
		var err error
		switch {
		case !r.everything:
			err = r.src.CellDigests(r.ctx, r.cells[i], from, through, collect)
		case head.Topology.Lanes[i].AfterEpoch < uint64(through):
			err = r.src.LaneDigests(r.ctx, model.LaneID(i), from, through, collect)
		}
		if errors.Is(err, errBatchFull) {
			digests = slices.DeleteFunc(digests, func(d model.CellDigest) bool { return d.Epoch > through })
		} else if err != nil {
			return nil, 0, err
		}
	}
	slices.SortFunc(digests, model.CompareDigests)
	return digests, through, nil
}

// send sends the blocks of a batch that ends with that epoch.
func (r *reader) send(digests []model.CellDigest, through model.Epoch) error {
	r.out.coming = digests
	var busy []*cursor
	for _, d := range digests {
		c := r.cursor(d.Cell)
		if len(c.digests) == 0 {
			busy = append(busy, c)
		}
		c.digests = append(c.digests, d)
	}
	var fetching errgroup.Group
	var held atomic.Int64
	fetching.SetLimit(parallelFetches)
	for _, c := range busy {
		c.maxBytes = batchBytes / max(len(busy), 8)
		fetching.Go(func() error {
			// One block can be larger than a cursor's part of the batch.
			if !r.inTurn && held.Load() < batchBytes && c.prepare() == nil {
				held.Add(int64(len(c.blocks[0])))
			}
			return nil // a failure is met again below, after the blocks that come before it
		})
	}
	_ = fetching.Wait()

	for _, d := range digests {
		block, err := r.cursor(d.Cell).next()
		if !r.inTurn && errors.As(err, new(replay.NoRoomError)) {
			r.takeTurns()
			block, err = r.cursor(d.Cell).next()
		}
		if err != nil {
			return errors.Join(err, r.out.flush(r.ctx, d.Epoch-1))
		}
		if string(block) == record.RuledOut {
			continue
		}
		if err := r.out.add(r.ctx, d, block); err != nil {
			return err
		}
	}
	for _, c := range r.shards {
		c.endBatch(through)
	}
	return r.out.flush(r.ctx, through)
}

// takeTurns frees all derivations, and from now on keeps only one at a time.
func (r *reader) takeTurns() {
	r.inTurn = true
	for _, c := range r.shards {
		c.freeDerivation()
		c.err = nil
	}
}

func (r *reader) fetch(digests []model.CellDigest, maxBytes int) ([][]byte, error) {
	if cache, sifts := r.src.(sifter); sifts && r.probe.Field != 0 {
		return cache.Sift(r.ctx, digests, maxBytes, r.probe)
	}
	return r.src.Blocks(r.ctx, digests, maxBytes)
}

func (r *reader) cursor(cell model.CellID) *cursor {
	id := shardOf(cell)
	c := r.shards[id]
	if c == nil {
		c = &cursor{reader: r, id: id}
		r.shards[id] = c
	}
	return c
}

package records

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/contain"
	"github.com/reprise-grid/reprise/internal/replay"
)

const (
	// stalledAfter is how long a reader may take over one response and keep its derivations.
	stalledAfter = 5 * time.Second
	// idleEpochs is how far a query may get without a derivation and keep it.
	// Starting again costs a replay from the last checkpoint.
	idleEpochs = 2000
	// farEpochs is twice what usually lies between two checkpoints.
	farEpochs = 6000
	// After a block of more than aheadBytes, a derivation waits until the query wants the next.
	aheadBytes = 256 << 10
)

type shardID struct {
	lane  model.LaneID
	shard int
}

func shardOf(cell model.CellID) shardID { return shardID{cell.Lane(), cell.Shard()} }

// cursor yields the blocks of one shard, in order.
type cursor struct {
	reader *reader
	id     shardID
	// digests are those still to come in this batch, and blocks is what the cache
	// held for the first of them.
	digests  []model.CellDigest
	blocks   [][]byte
	maxBytes int
	// bytes is the size of the blocks, from when they are got until the query asks for one after the last.
	bytes int
	// checked says that blocks[0] matches its digest.
	checked    bool
	err        error
	derivation *derivation
}

// prepare makes the next block ready.
func (c *cursor) prepare() error {
	if c.checked || c.err != nil {
		return c.err
	}
	r, want := c.reader, c.digests[0]
	if len(c.blocks) == 0 {
		if c.err = c.awaitRoom(); c.err != nil {
			return c.err
		}
		if c.blocks, c.err = r.fetch(c.digests, c.maxBytes); c.err != nil {
			return c.err
		}
		c.weigh()
	}
	if r.probe.Accepts(c.blocks[0], want) {
		r.cached.Add(1)
	} else {
		c.blocks[0], c.err = c.derive(want)
		if r.derived.Add(1); r.inTurn && c.err == nil {
			c.endTurn()
		}
		c.hold(max(c.bytes, len(c.blocks[0])))
	}
	c.checked = c.err == nil
	return c.err
}

// awaitRoom gives other readers' blocks some time to leave, once the query has nothing of its own to free.
func (c *cursor) awaitRoom() error {
	r := c.reader
	for giveUp := time.Now().Add(stalledAfter); ; history.Sleep(r.ctx, slowAfter) {
		if err := replay.CheckRoom(r.ctx, int64(c.maxBytes)); err == nil || !r.inTurn || r.ctx.Err() != nil || time.Now().After(giveUp) {
			return err
		}
	}
}

func (c *cursor) weigh() {
	bytes := 0
	for _, block := range c.blocks {
		bytes += len(block)
	}
	c.hold(bytes)
}

func (c *cursor) hold(bytes int) {
	c.reader.held.Add(int64(bytes - c.bytes))
	c.bytes = bytes
}

// endTurn derives as many more blocks as the cursor may hold, since its next turn starts from a checkpoint again.
func (c *cursor) endTurn() {
	c.blocks = c.blocks[:1]
	for size := len(c.blocks[0]); size < c.maxBytes && len(c.blocks) < len(c.digests); {
		block, err := c.derive(c.digests[len(c.blocks)])
		if err != nil {
			break // It is met again, after the blocks that come before it.
		}
		c.blocks, size = append(c.blocks, block), size+len(block)
	}
	c.weigh()
	c.freeDerivation()
}

// freeDerivation stops it, and waits until it has let go of its cells.
func (c *cursor) freeDerivation() {
	if d := c.derivation; d != nil {
		c.stopDeriving()
		for range d.blocks {
		}
	}
}

func (c *cursor) next() ([]byte, error) {
	if err := c.prepare(); err != nil {
		return nil, err
	}
	block := c.blocks[0]
	c.blocks[0] = nil
	c.digests, c.blocks, c.checked = c.digests[1:], c.blocks[1:], false
	return block, nil
}

func (c *cursor) endBatch(through model.Epoch) {
	c.digests, c.blocks = nil, nil
	c.hold(0)
	if c.derivation != nil && c.derivation.at+idleEpochs < through {
		c.stopDeriving()
	}
}

type derivedBlock struct {
	digest  model.CellDigest
	records []byte
	// resume, if set, must be closed for the derivation to go on.
	resume chan struct{}
}

// derivation is a replay that runs just ahead of the query, so that a long gap
// costs one pass from one checkpoint.
type derivation struct {
	blocks chan derivedBlock
	// err is set before blocks is closed.
	err  error
	stop context.CancelFunc
	at   model.Epoch
	// resume is that of the last block taken.
	resume chan struct{}
}

func (c *cursor) stopDeriving() {
	if c.derivation != nil {
		c.derivation.stop()
		c.derivation = nil
	}
}

func (c *cursor) startDeriving(from model.Epoch) {
	r := c.reader
	ctx, stop := context.WithCancel(r.derivations)
	d := &derivation{blocks: make(chan derivedBlock, 4), stop: stop}
	c.derivation = d
	cells := slices.DeleteFunc(slices.Clone(r.cells), func(cell model.CellID) bool { return shardOf(cell) != c.id })
	// A tail can learn of its job's end while it is already beyond it.
	through := max(model.Epoch(r.last.Load()), c.digests[len(c.digests)-1].Epoch)
	go func() {
		defer close(d.blocks)
		d.err = contain.Run(func() error {
			return replay.Derive(ctx, r.src, c.id.lane, c.id.shard, cells, from, through, func(digest model.CellDigest, records []byte) error {
				return d.offer(ctx, derivedBlock{digest: digest, records: records})
			})
		})
	}()
}

// offer passes a block to the query. Running ahead of large ones would hold many, and use cores without a slot.
func (d *derivation) offer(ctx context.Context, block derivedBlock) error {
	var resume chan struct{}
	if len(block.records) > aheadBytes {
		resume = make(chan struct{})
		block.resume = resume
	}
	select {
	case d.blocks <- block:
	case <-ctx.Done():
	}
	if resume != nil {
		select {
		case <-resume:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// take returns the next block, or false if the derivation has ended.
func (d *derivation) take() (block derivedBlock, ok bool) {
	if d.resume != nil {
		close(d.resume)
	}
	block, ok = <-d.blocks
	d.resume = block.resume
	return block, ok
}

// derive returns the block with that digest, from replay.
func (c *cursor) derive(want model.CellDigest) ([]byte, error) {
	r := c.reader
	select {
	case r.deriving <- struct{}{}:
		defer func() { <-r.deriving }()
	case <-r.ctx.Done():
		return nil, r.ctx.Err()
	}
	if c.derivation == nil {
		c.startDeriving(want.Epoch)
	}
	block, passed, err := c.takeUntil(want, c.derivation.at != 0)
	if passed {
		c.stopDeriving()
		c.startDeriving(want.Epoch)
		block, _, err = c.takeUntil(want, false)
	}
	return block, err
}

// takeUntil takes the derivation's blocks until the wanted one. With mayPass, it gives up
// on meeting one so much earlier that a start from the next checkpoint is quicker.
func (c *cursor) takeUntil(want model.CellDigest, mayPass bool) (_ []byte, passed bool, _ error) {
	d := c.derivation
	d.at = want.Epoch
	mismatch := func() error {
		return fmt.Errorf("%w: the records of %s in epoch %d cannot be shown; `reprise replay` names the first difference",
			ErrDiverged, want.Cell, want.Epoch)
	}
	for block, ok := d.take(); ok; block, ok = d.take() {
		order := model.CompareDigests(block.digest, want)
		if order == 0 && sha256.Sum256(block.records) == want.Digest {
			return block.records, false, nil
		}
		if order >= 0 {
			return nil, false, mismatch()
		}
		if mayPass && block.digest.Epoch+farEpochs < want.Epoch {
			return nil, true, nil
		}
	}
	if d.err != nil {
		return nil, false, fmt.Errorf("deriving the records of %s in epoch %d: %w", want.Cell, want.Epoch, d.err)
	}
	return nil, false, mismatch()
}

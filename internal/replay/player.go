package replay

import (
	"context"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/slack"
)

// player runs cells of one lane on inputs with carried bytes, so it needs no other lane.
type player struct {
	set    *shard.Set
	wanted func(model.CellID) bool
	// emit takes the blocks of each epoch in order. They are valid as a shard.Sink's are.
	emit func(block) error
	// listener, if set, sees each input before the cells do, once all earlier epochs are done.
	listener func(*model.Input)
	// sent, if set, gets the cells' crossings, commands and replies.
	sent cell.Sink
	// saved is set by saveAt. threads may be nil.
	saved   func(state []byte)
	threads *Threads
	pace    slack.Pace
	// epoch is that of the latest marker.
	epoch  model.Epoch
	blocks []block
	bytes  []byte
}

func newPlayer(state []byte, programs *cell.Programs, wanted func(model.CellID) bool, emit func(block) error) (p *player, err error) {
	p = &player{wanted: wanted, emit: emit}
	p.set, err = loadSet(state, programs, sink{sent: &p.sent, block: func(digest model.CellDigest, records []byte) {
		if len(records) <= cell.ReusedBlockBytes {
			p.bytes = append(p.bytes, records...)
			records = p.bytes[len(p.bytes)-len(records):]
		}
		p.blocks = append(p.blocks, block{digest, records})
	}, checkpoint: func(state []byte) { p.saved(state) }})
	if err == nil {
		p.set.SkipCheckpoints()
	}
	return p, err
}

// saveAt has the cells saved at the checkpoint of one epoch.
func (p *player) saveAt(epoch model.Epoch, saved func(state []byte)) {
	p.saved = saved
	p.set.CheckpointOnly(epoch)
}

// play runs one cell through some epochs. Where the source allows, it reads
// only those in which the cell has an input or a timer, since it enters no other.
func (p *player) play(ctx context.Context, src history.Tapes, id model.CellID, from, through model.Epoch) error {
	p.epoch = from - 1
	var timers *alarm
	if seeker, seeks := src.(history.Seeker); seeks {
		src, timers = sparse{seeker}, &alarm{src: seeker, lane: id.Lane(), through: through}
	}
	if err := history.OwnTape(ctx, src, id, from, through, p.feed(ctx, timers)); err != nil {
		return err
	}
	return p.endEpoch(ctx)
}

// playOn is play for epochs that may still be to come. A sparse tape passes idle epochs only
// on its way to an input or to its end, so those are played one by one.
func (p *player) playOn(ctx context.Context, src history.Source, id model.CellID, from, through model.Epoch) error {
	head, err := src.Head(ctx)
	if err != nil {
		return err
	}
	past := min(through, max(head.Chained, from-1))
	if err := p.play(ctx, src, id, from, past); err != nil || past == through {
		return err
	}
	if err := history.OwnTape(ctx, src, id, past+1, through, p.feed(ctx, nil)); err != nil {
		return err
	}
	return p.endEpoch(ctx)
}

type sparse struct{ history.Seeker }

func (s sparse) Tape(ctx context.Context, id model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	return s.SparseTape(ctx, id, from, through, yield)
}

// feed returns what takes the lane's inputs. If timers is set, they may lack markers.
func (p *player) feed(ctx context.Context, timers *alarm) func([]byte) error {
	return eachInput(func(in *model.Input, _ []byte) (err error) {
		switch {
		case in.Kind == model.KindMarker:
			if err = p.endEpoch(ctx); err == nil && timers != nil {
				err = p.wakeBefore(ctx, timers, in)
			}
		case p.wanted(in.Cell):
			err = checkCarried(in)
		default:
			p.set.Overhear(in)
			return nil
		}
		if err != nil {
			return err
		}
		return p.push(in)
	})
}

func (p *player) push(in *model.Input) error {
	if in.Kind == model.KindMarker {
		p.epoch = in.Epoch
	}
	if p.listener != nil {
		p.listener(in)
	}
	return p.set.Push(in)
}

// wakeBefore runs the epochs before a marker in which a timer is due.
func (p *player) wakeBefore(ctx context.Context, timers *alarm, marker *model.Input) error {
	next, err := marker.Seal()
	for wake := p.set.Wake(); err == nil && wake != 0 && wake < next.Time && p.epoch+1 < next.Epoch; wake = p.set.Wake() {
		var due *model.Input
		if due, err = timers.find(ctx, p.epoch+1, wake); err != nil || due.Epoch >= next.Epoch {
			break
		}
		if err = p.push(due); err == nil {
			err = p.endEpoch(ctx)
		}
	}
	return err
}

func (p *player) endEpoch(ctx context.Context) error {
	p.set.End()
	if err := p.threads.runDry(ctx, p.set, &p.pace); err != nil {
		return err
	}
	slices.SortFunc(p.blocks, func(a, b block) int { return model.CompareDigests(a.digest, b.digest) })
	for i, b := range p.blocks {
		p.blocks[i] = block{} // emit may wait for long
		if err := p.emit(b); err != nil {
			return err
		}
	}
	p.blocks, p.bytes = p.blocks[:0], p.bytes[:0]
	return nil
}

// alarm finds the epochs in which timers are due.
type alarm struct {
	src     history.Seeker
	lane    model.LaneID
	through model.Epoch
	// markers are consecutive, and begin with the first at or after the time since.
	markers []byte
	since   model.Time
}

// find returns the first marker from an epoch on whose time is at or later. There must be one, and from never goes back.
func (a *alarm) find(ctx context.Context, from model.Epoch, at model.Time) (*model.Input, error) {
	for asked := false; ; asked = true {
		for in, packed := range model.Inputs(a.markers) {
			seal, err := in.Seal()
			if at < a.since && in.Epoch > from {
				break // An earlier one may do.
			}
			if err != nil || in.Epoch >= from && seal.Time >= at {
				return in, err
			}
			a.markers, a.since = a.markers[len(packed):], seal.Time+1
		}
		if asked {
			return nil, fmt.Errorf("lane %d has no marker for a timer that is due after epoch %d", a.lane, from-1)
		}
		var err error
		if a.markers, err = a.src.Markers(ctx, a.lane, from, a.through, at); err != nil {
			return nil, err
		}
		a.since = at
	}
}

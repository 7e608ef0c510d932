package worker

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/exec/worker/vouch"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

const (
	// Past maxUnsettled bytes in one outbox, the cells that have more than hoardBytes there wait.
	maxUnsettled = 64 << 20
	hoardBytes   = 256 << 10
	// In a stall, it lets go of the crossings that have arrived once it has stalledBytes of them.
	stalledBytes = 8 << 20
	// An outbox is written in windows of about this size.
	windowBytes = 256 << 10
	// An outbox that has shrunk keeps room for a few times keptCrossings.
	keptCrossings = 1024
)

// outbox keeps the crossings that a checkpoint must hold: those that its epoch's
// marker does not yet call settled. That follows from the lane alone, so all
// copies save the same bytes.
type outbox struct {
	governor *governor
	purse    *budget.Purse

	sent []kept
	// onDisk counts those whose bodies are there.
	onDisk    int
	forgotten forgotten
	stall     gate.Stall
	// cuts are the markers whose checkpoints are still being saved.
	cuts   []model.Seal
	latest model.Seal
}

// kept is a crossing whose body may be on the disk.
type kept struct {
	model.Input
	shelved stored.Bytes
	// forgotten says that the outbox had no room for it anywhere, so it is in memory only until it has arrived.
	forgotten bool
	// stamped says that it has arrived, and has met a stall.
	stamped bool
}

// spare reports whether only a checkpoint can need it, and its cell should not wait for that.
func (k *kept) spare(settled model.Epoch) bool { return k.stamped || k.Epoch <= settled }

func (k *kept) bodyBytes() int64 {
	if k.shelved != nil {
		return k.shelved.Size()
	}
	return int64(len(k.Body))
}

func (k *kept) memory() int64 { return int64(vouch.CrossingWeight + len(k.Body)) }

func (k *kept) read() (in model.Input, err error) {
	if in = k.Input; k.shelved != nil {
		in.Body, err = stored.Read(k.shelved)
	}
	return in, err
}

func newOutbox(g *governor) outbox {
	return outbox{governor: g, purse: g.pool.NewPurse()}
}

func (o *outbox) add(in *model.Input) kept {
	k := kept{Input: *in}
	// Its place on the disk takes about as much memory as the smallest bodies do.
	if len(in.Body) > vouch.CrossingWeight && !o.purse.Fits(k.memory()) {
		if k.shelved = o.governor.shelve(in.Body); k.shelved != nil {
			k.Body = nil
			o.onDisk++
		} else {
			k.forgotten = true
			o.forgotten.add(k.Epoch, packs.Term(&k.Input))
			return k
		}
	}
	o.purse.Keep(k.memory())
	o.sent = append(o.sent, k)
	return k
}

func (o *outbox) advance(marker model.Seal) {
	o.stall.Note(marker)
	if o.latest = marker; marker.Checkpoint {
		o.cuts = append(o.cuts, marker)
	}
}

// oldest returns the first marker whose checkpoint, if it has one, may still be saved.
func (o *outbox) oldest() model.Seal {
	if len(o.cuts) > 0 {
		return o.cuts[0]
	}
	return o.latest
}

func (o *outbox) trim() {
	floor := o.oldest().Settled
	o.drop(func(k *kept) bool { return k.Epoch <= floor })
	o.forgotten.trim(floor, o.governor.shelve)
}

func (o *outbox) drop(goes func(*kept) bool) {
	var freed int64
	left := o.sent[:0]
	for i := range o.sent {
		k := &o.sent[i]
		if !goes(k) {
			left = append(left, *k)
			continue
		}
		if freed += k.memory(); k.shelved != nil {
			o.onDisk--
		}
	}
	clear(o.sent[len(left):])
	if o.sent = left; cap(left) > 4*max(len(left), keptCrossings) {
		o.sent = slices.Clone(left)
	}
	o.purse.Keep(-freed)
}

// noteStamps makes those crossings spare that only a stall keeps from settling.
func (o *outbox) noteStamps(book *vouch.Book) {
	for i := 0; o.stall.Lasts() && i < len(o.sent); i++ {
		k := &o.sent[i]
		k.stamped = k.stamped || book.Stamped(&k.Input)
	}
}

// forget lets go of the spare crossings, if they are many. A copy in a stall, or one that catches up after an outage, would otherwise
// keep all that it sends, for a checkpoint that may lie among the markers ahead. It can then compare that one, but not keep it.
func (o *outbox) forget(settled model.Epoch) {
	var size int64
	for i := range o.sent {
		if k := &o.sent[i]; k.spare(settled) {
			size += vouch.CrossingWeight + k.bodyBytes()
		}
	}
	overdrawn := size > o.governor.pool.Allowance() && o.purse.Overdrawn()
	// Once some are gone, no checkpoint of this stall can be kept anyway.
	if overdrawn || size > maxUnsettled || o.stall.Lasts() && (size > stalledBytes || o.forgotten.last > settled) {
		o.drop(func(k *kept) bool {
			if k.spare(settled) {
				o.forgotten.add(k.Epoch, packs.Term(&k.Input))
			}
			return k.spare(settled)
		})
	}
}

// hoarders returns the cells that should send no more until later epochs than this one have settled.
func (o *outbox) hoarders(settled model.Epoch) (cells []model.CellID) {
	size := func(k *kept) int64 {
		if k.spare(settled) {
			return 0
		}
		return vouch.CrossingWeight + k.bodyBytes()
	}
	var total int64
	for i := range o.sent {
		total += size(&o.sent[i])
	}
	overdrawn := total > o.governor.pool.Allowance() && o.purse.Overdrawn()
	if total <= maxUnsettled && !overdrawn {
		return nil
	}
	sizes := map[model.CellID]int64{}
	for i := range o.sent {
		if k := &o.sent[i]; !k.spare(settled) {
			sizes[model.CellID(k.Source)] += size(k)
		}
	}
	limit := int64(hoardBytes)
	if overdrawn {
		limit = min(limit, total/int64(len(sizes))-1)
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(id model.CellID) bool { return sizes[id] <= limit })
}

// Save implements copies.Outbox, for the oldest checkpoint that is still being saved.
func (o *outbox) Save(wanted bool) (sum uint64, packed stored.Bytes) {
	o.trim()
	cut := o.cuts[0]
	o.cuts = o.cuts[1:]
	var due []*kept
	var size int64
	for i := range o.sent {
		if k := &o.sent[i]; k.Epoch <= cut.Epoch {
			due, size, sum = append(due, k), size+k.bodyBytes(), sum+packs.Term(&k.Input)
		}
	}
	terms, lacking, err := o.forgotten.between(cut.Settled, cut.Epoch)
	if err != nil {
		o.governor.lost = err
	}
	if sum += terms; !wanted || lacking {
		return sum, nil
	}
	slices.SortFunc(due, func(a, b *kept) int { return compareCrossings(&a.Input, &b.Input) })
	var file stored.File = new(stored.Buffer)
	if size > o.governor.pool.Allowance() {
		file, err = o.governor.files.CreateBrief(size)
	}
	if err != nil || o.pack(file, due) != nil || o.governor.lost != nil {
		return sum, nil
	}
	return sum, file
}

// compareCrossings is the order of a saved outbox.
func compareCrossings(a, b *model.Input) int {
	return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Cell.Lane(), b.Cell.Lane()), cmp.Compare(a.Seq, b.Seq))
}

// pack returns the writer's error. If a body cannot be read back, the copy starts again.
func (o *outbox) pack(to io.Writer, crossings []*kept) error {
	w := bufio.NewWriterSize(to, windowBytes)
	for _, k := range crossings {
		in, err := k.read()
		if err != nil {
			o.governor.Lost(model.CellID(k.Source), err)
			return err
		}
		if _, err := w.Write(in.Append(w.AvailableBuffer())); err != nil {
			return err
		}
	}
	return w.Flush()
}

// unpack visits the crossings of a saved outbox. A cell's end must follow its other crossings, as it did when they were sent.
func unpack(saved stored.Bytes, visit func(in *model.Input, last bool)) error {
	for _, last := range []bool{false, true} {
		for in, err := range packs.Crossings(saved) {
			if err != nil {
				return err
			}
			if endsCell(in) == last {
				in.Body = bytes.Clone(in.Body) // or it would keep its whole window
				visit(in, last)
			}
		}
	}
	return nil
}

// endsCell reports whether a saved crossing is the last of its cell.
func endsCell(in *model.Input) bool {
	var body journalpb.Requests
	return in.Cell == model.Grid && proto.Unmarshal(in.Body, &body) == nil &&
		slices.ContainsFunc(body.Requests, func(r *journalpb.Request) bool { return r.GetEnded() != nil })
}

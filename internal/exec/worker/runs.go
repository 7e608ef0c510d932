package worker

import (
	"iter"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// runWindow of each run is in memory while they are merged. A crossing with a larger body stays out of them, and its entry is small beside it.
const runWindow = 16 << 10

// run is a file of crossings that have arrived, in the order of a saved outbox. None is from an epoch after through.
type run struct {
	stored.Bytes
	through model.Epoch
}

// shelveRun moves the settled crossings to the disk, entries and all. It returns false if there is no room.
func (o *outbox) shelveRun(settled model.Epoch) bool {
	goes := func(k *kept) bool { return k.Epoch <= settled && k.bodyBytes() <= runWindow }
	var going []*kept
	var size int64
	for i := range o.sent {
		if k := &o.sent[i]; goes(k) {
			going, size = append(going, k), size+crossingWeight+k.bodyBytes()
		}
	}
	if size <= o.governor.pool.Allowance() {
		return true
	}
	slices.SortFunc(going, func(a, b *kept) int { return compareCrossings(&a.Input, &b.Input) })
	file, err := o.governor.files.CreateBrief(size)
	if err != nil || o.pack(file, slices.Values(going)) != nil {
		return false
	}
	o.runs = append(o.runs, run{file, settled})
	o.drop(goes)
	return true
}

// withRuns merges the runs into some crossings that are in order. If one cannot be read back, the copy starts again.
func (o *outbox) withRuns(sorted []*kept) iter.Seq[*kept] {
	type head struct {
		kept
		rest packedReader
	}
	return func(yield func(*kept) bool) {
		var heads []*head // in order
		advance := func(h *head) {
			if !h.rest.more() {
				return
			}
			var err error
			if h.Input, err = h.rest.next(); err != nil {
				o.governor.Lost(model.CellID(h.Source), err)
				return
			}
			at, _ := slices.BinarySearchFunc(heads, h, func(a, b *head) int { return compareCrossings(&a.Input, &b.Input) })
			heads = slices.Insert(heads, at, h)
		}
		for _, r := range o.runs {
			advance(&head{rest: packedReader{Bytes: r, window: runWindow}})
		}
		for rest := sorted; len(rest)+len(heads) > 0; {
			if len(heads) == 0 || len(rest) > 0 && compareCrossings(&rest[0].Input, &heads[0].Input) < 0 {
				if !yield(rest[0]) {
					return
				}
				rest = rest[1:]
			} else if h := heads[0]; yield(&h.kept) {
				heads = slices.Delete(heads, 0, 1)
				advance(h)
			} else {
				return
			}
		}
	}
}

// packedReader reads packed inputs a window at a time.
type packedReader struct {
	stored.Bytes
	at, window int64
	// unread is what it has of the bytes from at on.
	unread []byte
}

func (r *packedReader) more() bool { return r.at < r.Size() }

// next returns an input whose body lies in the window.
func (r *packedReader) next() (in model.Input, _ error) {
	for size := r.window; ; size *= 2 {
		n, err := in.Read(r.unread)
		if err == nil {
			r.at, r.unread = r.at+int64(n), r.unread[n:]
			return in, nil
		}
		left := r.Size() - r.at
		if int64(len(r.unread)) >= min(left, 2*model.MaxBody) {
			return in, model.ErrMalformed
		}
		if r.unread, err = stored.Read(stored.Section(r.Bytes, r.at, min(size, left))); err != nil {
			return in, err
		}
	}
}

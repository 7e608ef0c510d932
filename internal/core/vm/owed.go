package vm

import "slices"

// Few snapshots are ever used, and most steps change little of a large array. So a snapshot only makes room for the copy of one,
// and the machine remembers the elements that it then changes. That alters no result and no price.

const (
	// A shorter array is copied at once.
	leastOwedWords = 128
	// After so many changes, the copies are made after all.
	mostRemembered = 64
)

// owedCopies are those that the latest snapshot has put off. Their originals carry owedBit.
type owedCopies struct {
	arrays []owedCopy
	// earlier has what changes to those have overwritten, in order.
	earlier []overwritten
}

type owedCopy struct{ from, to Value }

type overwritten struct {
	word *uint64
	bits uint64
}

func (o *owedCopies) add(from, to Value) {
	if o.earlier == nil {
		o.earlier = make([]overwritten, 0, mostRemembered)
	}
	*from.header() |= owedBit
	o.arrays = append(o.arrays, owedCopy{from, to})
}

// remember comes before an element changes. If it returns false, pay must come before the next change.
func (o *owedCopies) remember(word *uint64) (hasRoom bool) {
	n := len(o.earlier)
	o.earlier = o.earlier[:n+1]
	o.earlier[n] = overwritten{word, *word}
	return !o.full()
}

func (o *owedCopies) full() bool { return len(o.earlier) == mostRemembered }

// pay takes the changes back, makes the copies, and makes the changes again.
func (o *owedCopies) pay() {
	for i := range slices.Backward(o.earlier) {
		o.earlier[i].swap()
	}
	for _, c := range o.arrays {
		copyBulk(c.to.array(), c.from.array())
	}
	for i := range o.earlier {
		o.earlier[i].swap()
	}
	o.cancel()
}

func (w *overwritten) swap() { *w.word, w.bits = w.bits, *w.word }

func (o *owedCopies) cancel() {
	for _, c := range o.arrays {
		*c.from.header() &^= owedBit
	}
	clear(o.arrays)
	clear(o.earlier)
	o.arrays, o.earlier = o.arrays[:0], o.earlier[:0]
}

package admission

import (
	"maps"
	"time"
)

// turns is one class's. An owner's rank is the work that she has been given, and never lags behind serving when her line forms.
type turns struct {
	queue
	window
	// serving is the rank whose turn it is. undivided is the work done that has yet to move it on.
	serving, undivided uint64
	// kept has the ranks of owners whose lines have emptied, until serving has passed them.
	kept map[lineName]uint64
	// due is the work of the first offers of the lines that formed at serving. A newcomer waits for those.
	due int
	// A refusal shows the line to be slow until slowUntil. warnAt is when one may next be logged.
	slowUntil, warnAt time.Duration
}

// enter puts an offer at the end of its owner's line.
func (t *turns) enter(o *offer) {
	if o.due = t.lines[o.turn] == nil && t.kept[o.turn] <= t.serving; o.due {
		t.due += o.work
	}
	t.push(o.turn, o, max(t.serving, t.kept[o.turn]))
	delete(t.kept, o.turn)
}

// left follows an offer's departure from a line, whether it had its turn or not.
func (t *turns) left(l *line, o *offer) {
	if o.due {
		t.due -= o.work
	}
	if len(l.offers) == 0 && l.rank > t.serving {
		t.kept[l.name] = l.rank
	}
}

// serve charges the first line for its turn, and takes its offer away if that is whole.
// serving moves on by the work done for each line, so that no crowd of newcomers can hold it still.
func (t *turns) serve(l *line, work int, whole bool) {
	lines := uint64(len(t.lines))
	if t.serving, t.undivided = t.serving+t.undivided/lines, t.undivided%lines; t.serving < l.rank {
		t.serving, t.undivided = l.rank, 0
	}
	t.undivided, l.served = t.undivided+uint64(work), true
	if t.rerank(l, l.rank+uint64(work)); whole {
		t.left(l, t.pop(l))
	}
}

// forget drops the ranks that no longer matter. Once nobody waits, nobody is owed a turn.
func (t *turns) forget() {
	maps.DeleteFunc(t.kept, func(_ lineName, rank uint64) bool { return rank <= t.serving || len(t.lines) == 0 })
}

// ahead returns about how much work would have its turn before an owner's next offer: what is due, and from every line as much as she is ahead.
func (t *turns) ahead(owner lineName) int {
	rank, own := t.kept[owner], 0
	if l := t.lines[owner]; l != nil {
		rank, own = l.rank, l.work
	}
	return min(t.work, t.due+(int(max(rank, t.serving)-t.serving)+own)*len(t.lines))
}

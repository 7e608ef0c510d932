package grid

import (
	"slices"
	"strconv"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/queue"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// line holds the requests in the queue that want the same. Like all of the queue, it is blind state.
type line struct {
	queue.Line
	key string
	// books are those of any one of its requests.
	books []*journalpb.Book
	apart bool
	// choices has the devices that would do for each of those.
	choices [][]*device
}

func (l *line) joint() bool { return len(l.books) > 1 }

// devices yields those that the line wants, some perhaps more than once.
func (l *line) devices(yield func(*device) bool) {
	for _, choice := range l.choices {
		for _, d := range choice {
			if !yield(d) {
				return
			}
		}
	}
}

// among returns the line's choices, narrowed to some devices.
func (l *line) among(keep func(*device) bool) (choices [][]*device) {
	for _, choice := range l.choices {
		choices = append(choices, slices.DeleteFunc(slices.Clone(choice), func(d *device) bool { return !keep(d) }))
	}
	return choices
}

// assign gives each of the line's books another of the usable devices, the best that is left. It returns nil if there are too few.
func (l *line) assign(usable func(*device) bool, better func(a, b *device) bool) []*device {
	chosen := make([]*device, len(l.books))
	for _, i := range namedFirst(l.books) {
		var best *device
		for _, d := range l.choices[i] {
			if usable(d) && !slices.Contains(chosen, d) && (best == nil || better != nil && better(d, best)) {
				best = d
			}
		}
		if chosen[i] = best; best == nil {
			return nil
		}
	}
	return chosen
}

func (l *line) servable() bool { return l.assign(func(*device) bool { return true }, nil) != nil }

// waiters returns all of the line's requests, in order.
func (l *line) waiters() (all []*waiter) {
	l.First(never, func(string) model.Time { return never }, func(r *queue.Request) bool {
		all = append(all, waiterOf(r))
		return false
	})
	return all
}

func wantsOf(books []*journalpb.Book) (wants []*reprisev1.QueueEvent_Want) {
	for _, book := range books {
		slices.Sort(book.Avoid)
		wants = append(wants, &reprisev1.QueueEvent_Want{Device: book.Device, Domain: book.Domain, Avoid: book.Avoid, Needs: book.Needs})
	}
	return wants
}

// lineFor returns the line for some books. One that is empty has yet to be opened.
func (g *Grid) lineFor(books []*journalpb.Book, apart bool) *line {
	key := string(strconv.AppendBool(model.Marshal(&reprisev1.QueueEvent{Wants: wantsOf(books)}), apart))
	if l, open := g.lines.Get(key); open {
		return l
	}
	return &line{key: key, books: books, apart: apart, choices: g.choices(books)}
}

func (d *device) findLine(l *line) (int, bool) {
	return slices.BinarySearchFunc(d.lines, l, func(a, b *line) int { return strings.Compare(a.key, b.key) })
}

func (g *Grid) openLine(l *line) {
	g.lines.Set(l.key, l)
	for d := range l.devices {
		if at, listed := d.findLine(l); !listed {
			d.lines = slices.Insert(d.lines, at, l)
		}
	}
}

func (g *Grid) closeLine(l *line) {
	g.lines.Delete(l.key)
	for d := range l.devices {
		if at, listed := d.findLine(l); listed {
			d.lines = slices.Delete(d.lines, at, at+1)
		}
	}
}

// followDevices comes after an agent's start. It refuses the requests that no device can serve any more.
func (g *Grid) followDevices(a *agent) {
	for _, d := range g.allDevices() {
		if d.agent == a && d.earmark != nil {
			d.earmark.drop()
		}
	}
	for _, l := range g.lines.Values() {
		g.closeLine(l)
		if l.choices = g.choices(l.books); l.servable() {
			g.openLine(l)
			continue
		}
		for _, w := range l.waiters() {
			g.withdrawWaiter(w)
			g.refuse(&reservation{part: w.part, id: w.ID}, w.books[0], reprisev1.Reason_REASON_NO_SUCH_DEVICE)
		}
	}
}

// first returns the first request of a line that fits some length and its quota, and passes a test; or nil.
func (g *Grid) first(l *line, length model.Time, passes func(*waiter) bool) *waiter {
	left := func(project string) model.Time { return g.quotaLeft(project, nil) / model.Time(len(l.books)) }
	return waiterOf(l.First(length, left, func(r *queue.Request) bool {
		w := waiterOf(r)
		return passes(w) && g.affordsTurn(w)
	}))
}

func anyWaiter(*waiter) bool { return true }

// firstFor returns the first request that wants a device and has no earmark, or nil. It must fit the room that its line has there.
func (g *Grid) firstFor(d *device, room func(*line) model.Time) (first *waiter) {
	for _, l := range d.lines {
		if w := g.first(l, room(l), func(w *waiter) bool { return w.earmark == nil }); w != nil && (first == nil || w.Before(&first.Request)) {
			first = w
		}
	}
	return first
}

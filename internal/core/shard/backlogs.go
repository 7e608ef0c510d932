package shard

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// Inputs that have waited for less than idleLag are no backlog.
	idleLag = model.Time(50 * time.Millisecond)
	// Nor are fewMessages in its mailboxes, however long each takes. They hold up nobody else.
	fewMessages = 64
	// A cell is described for lingering calls after its backlog has gone.
	lingering = 16
)

// Backlog is what a cell has been given and has yet to get through. It varies between copies, and changes no output.
type Backlog struct {
	Cell model.CellID
	// Waiting counts the inputs that wait for a core, and the messages that wait in mailboxes for fuel. Clients have sent so many of the latter.
	Waiting, Clients int
	// Lag is how long the first of the former has waited, or 0. Hindered says that a ceiling withholds the fuel.
	Lag      time.Duration
	Hindered bool
	// Fed is the time of the Set's latest marker.
	Fed model.Time
	tally
}

// tally counts since a cell came into its Set.
type tally struct {
	// Arrived is its inputs, apart from decisions. Calls is those of them that came from other jobs.
	Arrived, Calls int
	Fuel           int64
}

// backlogged is what a slot keeps for Backlogs.
type backlogged struct {
	tally tally
	// lingers is how many more calls describe it. Unless that is 0, it is in Governed.backlogged.
	lingers int
}

// noteArrival comes before an input is queued.
func (g *Governed) noteArrival(sl *slot, in *model.Input) {
	if sl.tally.Arrived++; in.Kind == model.KindCrossing && model.CellID(in.Source).Job() != sl.id.Job() {
		sl.tally.Calls++
	}
	if sl.lingers == 0 && (sl.inputs.len() > 0 || sl.strainedSince != 0) {
		sl.lingers, g.backlogged = 1, append(g.backlogged, sl)
	}
}

// Backlogs describes the cells that have one, or lately had. One that waits for memory or for another lane has none, since more cores
// would not help it. If the Set is too full to be given markers, all inputs count, however little logical time they have waited.
func (g *Governed) Backlogs(full bool) (backlogs []Backlog) {
	g.backlogged = slices.DeleteFunc(g.backlogged, func(sl *slot) bool {
		b := Backlog{Cell: sl.id, Fed: g.time, tally: sl.tally}
		if g.byID[sl.id] == sl {
			b.Clients, b.Hindered = max(0, sl.strain.Clients-fewMessages), sl.strain.Hindered
			b.Waiting = max(0, sl.strain.Clients+sl.strain.Results-fewMessages)
		}
		if next := sl.inputs.first(); next != nil && (sl.queued || sl.away) && (full || g.time-next.at.time > idleLag) {
			b.Waiting, b.Lag = b.Waiting+sl.inputs.len()+sl.pagedInputs, max(1, time.Duration(g.time-next.at.time))
		}
		if sl.lingers--; b.Waiting > 0 {
			sl.lingers = lingering
		}
		if sl.lingers > 0 {
			backlogs = append(backlogs, b)
		}
		return sl.lingers == 0
	})
	return backlogs
}

package load

import (
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
	"github.com/reprise-grid/reprise/internal/lab/hog"
)

// Outcome is all that the generator did and saw.
type Outcome struct {
	Jobs []*Job
	// Downs lists the devices of each failure that was injected.
	Downs [][]int
	// Unacknowledged counts the inputs that were still not saved when the generator gave up.
	Unacknowledged uint64
	// Unanswered lists the inputs whose replies did not all come.
	Unanswered []Unanswered
	// Waits has one entry for each class.
	Waits []Waits
	Rates Rates
	// Hog is set if the run had one.
	Hog *hog.Tally

	// Scored is the time from the end of the warm-up to the end of the run, or
	// to the last reply if that is later.
	Scored time.Duration
	// WarmUp is the load that was due before it.
	WarmUp Volume
	// Results counts the scored results of working devices, and Idle those that no window held.
	Results, Idle uint64
	// Turns lists whose each device was at every time, as its provider saw it.
	Turns []Turn
	// TelemetryLag is how long the last epoch of the run took to become readable.
	TelemetryLag time.Duration
	// ReadRecords counts the telemetry records that readers received.
	ReadRecords uint64
	Replays     []Replay
	// ReadErrors says why readers failed.
	ReadErrors []error
}

// Job is one submission.
type Job struct {
	ID          uint64
	Class, Slot int
	Owner       int
	Replaces    uint64
	// Offered sums up the inputs that were handed to the cluster for this job.
	Offered traffic.Totals
	// Finished says that the generator asked the job to finish.
	Finished bool

	// The rest is the job's last known state.
	State                reprisev1.JobState
	Error                string
	Result               *reprisev1.Payload
	StartEpoch, EndEpoch uint64
}

// Volume is an amount of load.
type Volume struct{ Inputs, Messages, Telemetry uint64 }

// Add adds another volume.
func (v *Volume) Add(other Volume) {
	v.Inputs += other.Inputs
	v.Messages += other.Messages
	v.Telemetry += other.Telemetry
}

// Waits holds the scored waits of one class.
type Waits struct {
	First, Route, Submit waits.Timeline
	// Outside holds the route waits of jobs that no outage had reached.
	Outside waits.Timeline
	// Clients and Devices divide the route waits by where the input came from.
	Clients, Devices waits.Timeline
}

// Unanswered is a scored input that lacks its first reply, an end reply, or both.
type Unanswered struct {
	Job          uint64
	Input        traffic.Input
	Due          time.Duration
	First, Route bool
	Outside      bool
	// Told says that its agent has reported a loss of replies since.
	Told bool
}

// CountInfinite records the missing replies as infinite waits.
func (o *Outcome) CountInfinite(u Unanswered) {
	w := &o.Waits[u.Input.Class]
	if u.First {
		w.First.Add(u.Due, waits.Infinite)
	}
	if u.Route {
		w.addRoute(u.Input, u.Due, waits.Infinite, u.Outside)
	}
}

func (w *Waits) addRoute(in traffic.Input, due, wait time.Duration, outside bool) {
	w.Route.Add(due, wait)
	if in.FromClient {
		w.Clients.Add(due, wait)
	} else {
		w.Devices.Add(due, wait)
	}
	if outside {
		w.Outside.Add(due, wait)
	}
}

func (w *Waits) merge(other *Waits) {
	w.First.Merge(&other.First)
	w.Route.Merge(&other.Route)
	w.Submit.Merge(&other.Submit)
	w.Outside.Merge(&other.Outside)
	w.Clients.Merge(&other.Clients)
	w.Devices.Merge(&other.Devices)
}

// Replay is the replay of one finished job.
type Replay struct {
	Job     uint64
	Took    time.Duration
	Verdict *reprisev1.ReplayJobResponse
	Err     error
}

// Turn is a stretch of logical time in which a device was open for one window, or with no cell, for none.
type Turn struct {
	Device      int
	Cell        model.CellID
	Reservation uint64
	Start, End  int64
}

package workload

import "time"

// These kinds of Event are not of the format. Only Overload adds them.
const (
	// Rush makes the jobs' lifetimes pass Arg times as fast.
	Rush = "rush"
	// HogStarts has one more researcher submit Arg jobs a second, and HogMessages send as many messages.
	HogStarts   = "hog_starts"
	HogMessages = "hog_messages"
)

// Overload adds an event for the middle three fifths of the run, which leaves calm before it, and time to recover.
func (w *Workload) Overload(kind string, arg float64) {
	w.Events = append(w.Events, Event{Period: Period{AtS: w.DurationS / 5, ForS: w.DurationS * 3 / 5}, Kind: kind, Arg: arg})
}

// LifeEnd returns when a job's life is over, given when it began and how long it would be without a Rush.
func (w *Workload) LifeEnd(at, life time.Duration) time.Duration {
	for _, e := range w.Events {
		if e.Kind != Rush || at >= e.End() || at+life <= e.Start() {
			continue
		}
		begins := max(at, e.Start())
		left, spent := life-(begins-at), time.Duration(float64(e.End()-begins)*e.Arg)
		if left <= spent {
			return begins + time.Duration(float64(left)/e.Arg)
		}
		return e.End() + left - spent
	}
	return at + life
}

// ChangesLoad reports whether the event changes what the jobs are offered. The others only read.
func (e Event) ChangesLoad() bool { return e.Kind != Readers && e.Kind != Replay }

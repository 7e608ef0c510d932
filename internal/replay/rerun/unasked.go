package rerun

import (
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// A program that gets its windows, outcomes or answers at once is ahead of the record. What clients and callers sent must keep up with
// it, or it would time out on a message that the job got in time. But it must not overtake a process that is not ahead.

// unaskedInput is what a client or a caller sent to a job that was not finishing yet.
type unaskedInput struct {
	model.Input
	at model.Time
	// after counts the messages that came before it.
	after int
}

// unaskedIn returns what a recorded input holds of clients' and callers' messages.
func unaskedIn(in *model.Input) (body []byte) {
	if in.Kind == model.KindClient && in.Source != cell.LoanSource {
		return in.Body
	}
	if in.Kind == model.KindCrossing && model.CellID(in.Source).Job() != in.Cell.Job() {
		for letter := range cell.Letters(in.Body) {
			if letter.Kind != reprisev1.MessageKind_MESSAGE_KIND_ANSWER {
				body = append(body, letter.Packed...)
			}
		}
	}
	return body
}

// recordedTiming is the cell.Follower of the job's own part.
type recordedTiming struct {
	// unasked has what came from clients and callers until finishedAt, when it was told to finish.
	unasked    []unaskedInput
	finishedAt model.Time
	// offered counts their messages, and receivers has the process that each went to.
	offered   int
	receivers []uint64
	// listens has the number of receivers at each listen.
	listens []int
	// timers has the ends of all its sleeps and timeouts.
	timers btree.Set[model.Time]
}

func (p *recordedPart) noteUnasked(in model.Input) {
	if in.Body = unaskedIn(&in); len(in.Body) == 0 || p.finishedAt != 0 || !p.recording.keeps(0) {
		return
	}
	p.unasked = append(p.unasked, unaskedInput{in, p.now, p.offered})
	if in.Kind == model.KindClient {
		for range model.Items(in.Body) {
			p.offered++
		}
	} else {
		for range cell.Letters(in.Body) {
			p.offered++
		}
	}
}

func (p *recordedPart) Addressed(to uint64) {
	if !p.recording.CommandsOnly {
		p.recording.bytes.Add(8)
		p.receivers = append(p.receivers, to)
	}
}

func (p *recordedPart) Listened() {
	if !p.recording.CommandsOnly && p.recording.keeps(0) {
		p.listens = append(p.listens, len(p.receivers))
	}
}

func (*recordedPart) Expired(cell.Wait) {}

func (p *recordedPart) Waits(until model.Time) {
	if !p.recording.CommandsOnly && !p.timers.Contains(until) {
		p.recording.bytes.Add(16)
		p.timers.Insert(until)
	}
}

// Waits implements cell.Follower.
func (*part) Waits(model.Time) {}

// Listened implements cell.Follower.
func (p *part) Listened() { p.listens++ }

// Commands implements cell.Follower.
func (*part) Commands(_, _ uint64) {}

// Addressed implements cell.Follower.
func (*part) Addressed(uint64) {}

// Expired implements cell.Follower. It stops a program that has timed out on what was held back for the sake of another process.
func (p *part) Expired(w cell.Wait) {
	switch {
	case p.ahead == 0 || p.onTime(w):
	case w.ForUnasked && p.holdsBackFrom(w):
		p.mislead()
		p.stop("process %d times out on a message that must wait for another process, which has not got as far", w.PID)
	case w.ForFinish && p.finishHeld && p.misses(w, p.finishedAt) && !p.owesCommand(w.PID, p.finishedAt):
		p.mislead()
		p.stop("process %d times out on the order to finish, which must wait for another process that has not got as far", w.PID)
	}
}

// misses reports whether a wait that is ahead would have lasted until that time of the job.
func (w *world) misses(wait cell.Wait, at model.Time) bool {
	return at-w.ahead < wait.Until && wait.Until < at
}

// holdsBackFrom reports whether a message is overdue that would now go to a process, or that went to it in the job.
func (p *part) holdsBackFrom(w cell.Wait) bool {
	if !p.unaskedLeft() || !p.misses(w, p.nextUnasked().at) {
		return false
	}
	left, receivers := p.recorded.unasked[p.unaskedGiven:], p.recorded.receivers
	if n := sort.Search(len(left), func(i int) bool { return !p.misses(w, left[i].at) }); n < len(left) {
		receivers = receivers[:min(left[n].after, len(receivers))]
	}
	return w.Listens && p.hasListened() || slices.Contains(receivers[min(left[0].after, len(receivers)):], w.PID)
}

// onTime reports whether a process is not ahead: it has had no outcome early, and the job had its timer too.
func (p *part) onTime(w cell.Wait) bool {
	return !p.hurried[w.PID] && p.recorded.timers.Contains(w.Until)
}

// owesCommand reports whether the job's process had sent another command by some time, after the last that the rerun's has.
func (p *part) owesCommand(pid uint64, by model.Time) bool {
	latest := p.states[p.latestOf[pid]]
	return latest != nil && latest.after != nil && latest.after.sentAt < by
}

// outlook is what a part's processes wait for before some time.
type outlook struct {
	// behind says that one keeps to the tape until before then, and listenerBehind that this one listens.
	// A command of such a process can be cut short.
	behind, listenerBehind, commandBehind bool
	// These are the first ends of other timeouts, on an unasked message and on the order to finish, or 0.
	forUnasked, forFinish model.Time
}

func (p *part) outlookTo(at model.Time) (o outlook) {
	c := p.cell()
	if c == nil {
		return o
	}
	for w := range c.ListenersWaits {
		o.listenerBehind = o.listenerBehind || p.onTime(w)
	}
	for w := range c.Waits(at) {
		if p.onTime(w) {
			o.behind = true
			continue
		}
		if w.ForUnasked && w.Listens {
			o.forUnasked = sooner(o.forUnasked, w.Until)
		}
		if w.ForFinish {
			o.forFinish = sooner(o.forFinish, w.Until)
		}
	}
	for _, m := range p.open {
		if ended := m.recorded.endedAt; p.states[m.recorded].onTape && ended > p.seal.Time && ended < at {
			o.behind, o.commandBehind, o.listenerBehind = true, true, o.listenerBehind || c.Listens(m.asked.process)
		}
	}
	return o
}

// cameEarly reports whether the unasked messages of the tape's next input have arrived already.
func (p *part) cameEarly(in *model.Input) bool {
	if len(unaskedIn(in)) == 0 {
		return false
	}
	p.unaskedPassed++
	early := p.unaskedPassed <= p.unaskedGiven
	p.unaskedGiven = max(p.unaskedGiven, p.unaskedPassed)
	return early
}

func (p *part) unaskedLeft() bool          { return p.unaskedGiven < len(p.recorded.unasked) }
func (p *part) nextUnasked() *unaskedInput { return &p.recorded.unasked[p.unaskedGiven] }

// hasListened reports whether the program has called listen as often as the job had when the next message came.
func (p *part) hasListened() bool {
	listens, _ := slices.BinarySearch(p.recorded.listens, p.nextUnasked().after+1)
	return p.listens >= listens
}

// unaskedDue returns when the next message is to come early, or 0. It need not look beyond a time.
func (p *part) unaskedDue(by model.Time) model.Time {
	if p.ahead == 0 || !p.unaskedLeft() || p.nextUnasked().at-p.ahead > by {
		return 0
	}
	at := p.nextUnasked().at
	switch o := p.outlookTo(at); {
	case p.hasListened() && !o.listenerBehind:
		return at - p.ahead
	case !o.behind && o.forUnasked != 0: // This program may never listen as the job did.
		return max(at-p.ahead, o.forUnasked-1)
	}
	return 0
}

// finishDue is like unaskedDue for the order to finish, which is for every process and ends every window.
func (w *world) finishDue(by model.Time) model.Time {
	at := w.finishedAt
	if w.finishHeld = false; w.ahead == 0 || w.toldToFinish || at <= w.seal.Time || at-w.ahead > by {
		return 0
	}
	var all outlook
	cuts := false
	for _, p := range w.parts {
		o := p.outlookTo(at)
		all.behind, all.forFinish = all.behind || o.behind, sooner(all.forFinish, o.forFinish)
		cuts = cuts || o.commandBehind || p.recorded.runsFreely || p.unaskedLeft()
	}
	owed := !w.sentAllBefore(at)
	switch w.finishHeld = cuts || all.behind && owed; {
	case cuts, owed:
	case !all.behind:
		return at - w.ahead
	case all.forFinish != 0: // Those that only sleep meanwhile are told as late as can be.
		return max(at-w.ahead, all.forFinish-earlyEpochs)
	}
	return 0
}

// earlyEpochs are enough, at a nanosecond each, for the parts of a job to be found idle.
const earlyEpochs = 1000

// earlyDue is like unaskedDue for all that can come early.
func (w *world) earlyDue(by model.Time) model.Time {
	due := w.finishDue(by)
	for _, p := range w.parts {
		if due = sooner(due, p.unaskedDue(by)); w.toldToFinish && w.seal.Time < w.finishedAt && len(p.decisions) > 0 {
			return w.seal.Time
		}
	}
	return due
}

// giveUnasked lets the messages arrive whose time has come.
func (w *world) giveUnasked() {
	for _, p := range w.parts {
		for at := p.unaskedDue(w.seal.Time); at != 0 && at <= w.seal.Time; at = p.unaskedDue(w.seal.Time) {
			w.arrivals = append(w.arrivals, p.nextUnasked().Input)
			p.unaskedGiven++
		}
	}
}

// reach notes that a process now gets what the job got at some time.
func (p *part) reach(pid uint64, at model.Time) {
	p.hurried[pid] = at > p.seal.Time
	p.keepUpWith(at)
}

func (w *world) keepUpWith(at model.Time) {
	if at-w.seal.Time > w.ahead {
		w.ahead = at - w.seal.Time
		w.giveUnasked()
	}
}

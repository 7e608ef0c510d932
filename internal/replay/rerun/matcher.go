package rerun

import (
	"cmp"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// matcher pairs the commands of a rerun with recorded ones. Each is used once, and only after
// all that its process sent before it. The order among processes is free.
type matcher struct {
	states map[*command]*recordedState
	// left and byRequest hold the recorded commands in order. Used ones are dropped from the front.
	left      []*command
	byRequest map[string][]*command
	// leftIn counts the unused commands of each recorded reservation.
	leftIn map[uint64]int
	// open holds the rerun's commands that have not ended, by id.
	open map[uint64]*match
	// latest is the recorded command that was last used in each of the rerun's reservations.
	latest map[uint64]*command
}

type recordedState struct {
	// before and after are its neighbours in its process.
	before, after *command
	used          bool
	// onTape says that its results arrive where the tape has them, and missed that one has gone by.
	onTape, missed bool
}

type match struct{ asked, recorded *command }

func newMatcher(commands []*command) matcher {
	m := matcher{
		states: map[*command]*recordedState{}, left: commands, byRequest: map[string][]*command{},
		leftIn: map[uint64]int{}, open: map[uint64]*match{}, latest: map[uint64]*command{},
	}
	lastOf := map[uint64]*command{}
	for _, c := range commands {
		before := lastOf[c.process]
		if m.states[c] = (&recordedState{before: before}); before != nil {
			m.states[before].after = c
		}
		lastOf[c.process], m.byRequest[c.request] = c, append(m.byRequest[c.request], c)
		m.leftIn[c.reservation]++
	}
	return m
}

// isNext reports whether a recorded command is the first unused one of its process.
func (m *matcher) isNext(c *command) bool {
	s := m.states[c]
	return s != nil && !s.used && (s.before == nil || m.states[s.before].used)
}

// first drops the used commands from the front of a list, and returns its first unused one that fits.
func (m *matcher) first(list []*command, fits func(*command) bool) (rest []*command, found *command) {
	for len(list) > 0 && m.states[list[0]].used {
		list = list[1:]
	}
	if i := slices.IndexFunc(list, func(c *command) bool { return !m.states[c].used && fits(c) }); i >= 0 {
		found = list[i]
	}
	return list, found
}

func (m *matcher) firstLeft(fits func(*command) bool) (found *command) {
	m.left, found = m.first(m.left, fits)
	return found
}

// passes notes that the tape has reached a result of a recorded command, and reports whether the rerun waits for it there.
func (m *matcher) passes(c *command) bool {
	s := m.states[c]
	if s != nil {
		s.missed = true
	}
	return s != nil && s.onTape
}

// command answers a command of the rerun from the record, or stops the rerun.
func (p *part) command(out *meshpb.Output) {
	w := p.windows[out.Reservation]
	asked := &command{
		slot: slot{out.Reservation, out.Number}, id: uint64(out.Tag), request: out.Payload.GetJson(),
		device: device{w.granted.Device, w.granted.Domain},
	}
	fits := func(c *command) bool {
		return p.isNext(c) && c.request == asked.request && c.device.domain == asked.device.domain &&
			(c.device == asked.device || w.book.Device == "" && !slices.Contains(w.book.Avoid, c.device.name))
	}
	c := p.recorded.bySlot[asked.slot]
	twin := w.twin && c != nil && fits(c)
	if !twin {
		p.byRequest[asked.request], c = p.first(p.byRequest[asked.request], fits)
	}
	if c == nil {
		if other := p.counterpart(asked, w); other != nil {
			p.stopAt(asked, other, "differs from the recorded one")
		} else {
			p.stopAt(asked, nil, "has no recorded outcome")
		}
		return
	}
	s := p.states[c]
	if s.onTape = twin && !s.missed && (c.endedAt == 0 || p.seal.Time <= c.endedAt); !s.onTape {
		// What cut the command short does not happen here, so the job's own next try stands for it.
		for c.outcome == nil && !abandoned(c.failure) && p.states[c].after != nil && p.states[c].after.request == c.request {
			p.use(c)
			c = p.states[c].after
		}
		if c.outcome == nil && c.streamed == nil && !abandoned(c.failure) {
			p.stopAt(asked, c, "has no recorded outcome")
			return
		}
		p.answer(asked, c, model.NodeID(w.granted.Agent))
	}
	p.use(c)
	p.open[asked.id], p.latest[asked.reservation] = &match{asked, c}, c
	// A failure that was the last word of its process is what a continuation is there to try again.
	if c.outcome != nil && (p.states[c].after != nil || !c.failed()) {
		p.result.taken = append(p.result.taken, takenOutcome{p.id, c})
	}
}

func (p *part) use(c *command) {
	p.states[c].used = true
	p.leftIn[c.reservation]--
	p.result.CommandsMatched++
}

// counterpart returns the command that the job sent in place of one that matches none, or nil.
func (p *part) counterpart(asked *command, w *window) *command {
	if c := p.recorded.bySlot[asked.slot]; w.twin && p.isNext(c) {
		return c
	}
	if latest := p.states[p.latest[asked.reservation]]; latest != nil && p.isNext(latest.after) {
		return latest.after
	}
	return p.firstLeft(func(*command) bool { return true })
}

// answer gives a command all the results of a recorded one, at once.
func (p *part) answer(asked, recorded *command, agent model.NodeID) {
	in := model.Input{Kind: model.KindResults, Cell: p.id, Source: model.SourceOf(agent, 0)}
	for item := range model.Items(slices.Concat(recorded.streamed, recorded.outcome)) {
		item.Reservation, item.Command, item.Tag = asked.reservation, asked.number, int64(asked.id)
		in.Body = item.Append(in.Body)
	}
	p.arrivals = append(p.arrivals, in)
}

func (p *part) stopAtOpenCommand() {
	m := slices.MinFunc(slices.Collect(maps.Values(p.open)), func(a, b *match) int { return cmp.Compare(a.asked.id, b.asked.id) })
	if m.recorded.outcome != nil { // it has come, and the program waits for something else
		delete(p.open, m.asked.id)
		return
	}
	p.stopAt(m.asked, m.recorded, "has no recorded outcome")
}

func (p *part) stopAt(asked, recorded *command, why string) {
	p.stop("command %d %s", asked.id, why)
	p.result.Asked = &reprisev1.Command{
		Part: uint32(p.id.Part()), Id: asked.id, Reservation: asked.reservation, Device: asked.device.name, Request: payload([]byte(asked.request), true),
	}
	if recorded != nil {
		p.result.Recorded = recorded.describe(p.id)
	}
}

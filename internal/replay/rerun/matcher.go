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
	// leftIn holds those of each recorded reservation likewise.
	leftIn map[uint64][]*command
	// borrowed holds the commands that the job's own loan answered. It does so in the rerun too.
	borrowed map[origin]*command
	// open holds the rerun's commands that have not ended, by id.
	open map[uint64]*match
	// latest is the recorded command that was last used in each of the rerun's reservations.
	latest map[uint64]*command
	// latestOf is the same for each of its processes.
	latestOf map[uint64]*command
	// queued has the ids of the commands that were left to the tape, in order.
	queued map[queue][]uint64
}

// queue names the commands of one process for one device.
type queue struct {
	device  device
	process uint64
}

type recordedState struct {
	// before and after are its neighbours in its process.
	before, after *command
	used          bool
	// onTape says that its results arrive where the tape has them, and passed counts those that have gone by.
	onTape bool
	passed int
}

type match struct {
	asked, recorded *command
	sentIn          model.Epoch
}

func newMatcher(commands []*command) matcher {
	m := matcher{
		states: map[*command]*recordedState{}, byRequest: map[string][]*command{}, borrowed: map[origin]*command{},
		leftIn: map[uint64][]*command{}, open: map[uint64]*match{}, latest: map[uint64]*command{}, latestOf: map[uint64]*command{},
		queued: map[queue][]uint64{},
	}
	lastOf := map[uint64]*command{}
	for _, c := range commands {
		if c.borrowed != (origin{}) {
			m.borrowed[c.borrowed] = c
			continue
		}
		before := lastOf[c.process]
		if m.states[c] = (&recordedState{before: before}); before != nil {
			m.states[before].after = c
		}
		lastOf[c.process], m.byRequest[c.request] = c, append(m.byRequest[c.request], c)
		m.left, m.leftIn[c.reservation] = append(m.left, c), append(m.leftIn[c.reservation], c)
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

func (m *matcher) firstLeftIn(window uint64, fits func(*command) bool) (found *command) {
	if len(m.leftIn[window]) > 0 {
		m.leftIn[window], found = m.first(m.leftIn[window], fits)
	}
	return found
}

func (m *matcher) anyLeftIn(window uint64) bool { return m.firstLeftIn(window, anyCommand) != nil }

func anyCommand(*command) bool { return true }

// passes notes that the tape has reached a result of a recorded command, and reports whether the rerun waits for it there.
func (m *matcher) passes(c *command) bool {
	s := m.states[c]
	if s != nil {
		s.passed++
	}
	return s != nil && s.onTape
}

// command answers a command of the rerun from the record, or stops the rerun.
func (p *part) command(out *meshpb.Output) {
	w := p.windows[out.Reservation]
	asked := &command{
		slot: slot{out.Reservation, out.Number}, id: uint64(out.Tag), process: p.dealt.commands[uint64(out.Tag)].pid, request: out.Payload.GetJson(),
		device: device{w.granted.Device, w.granted.Domain},
	}
	same := func(c *command) bool { return c != nil && c.request == asked.request && c.device == asked.device }
	fits := func(c *command) bool { return p.isNext(c) && same(c) }
	c := p.recorded.bySlot[asked.slot]
	twin := w.twin && c != nil && fits(c)
	if !twin { // Equal commands of other windows may be those of other processes.
		c = p.firstLeftIn(w.standsFor, anyCommand)
	}
	if !twin && !fits(c) {
		p.byRequest[asked.request], c = p.first(p.byRequest[asked.request], fits)
	}
	if c == nil {
		if other := p.counterpart(asked, w); other != nil && other.request == asked.request && other.device != asked.device {
			p.stopAt(asked, other, "is for "+asked.device.name+", and the recorded one ran on "+other.device.name)
		} else if other != nil {
			p.stopAt(asked, other, "differs from the recorded one")
		} else {
			p.stopAt(asked, nil, "has no recorded outcome")
		}
		return
	}
	s, q := p.states[c], queue{asked.device, asked.process}
	if s.onTape = twin && s.passed == 0 && (c.endedAt == 0 || p.seal.Time <= c.endedAt); s.onTape {
		p.queued[q] = append(p.queued[q], asked.id)
	} else {
		if !p.answerQueued(q, w) {
			return
		}
		// What cut the command short does not happen here, so the job's own next try stands for it.
		for c.outcome == nil && !abandoned(c.failure) && same(p.states[c].after) {
			p.use(c)
			c = p.states[c].after
		}
		// But if it went on elsewhere, the program must lose its window as the job did.
		cut := c.outcome == nil && p.states[c].after != nil && p.cutShort(w, c)
		if c.outcome == nil && c.streamed == nil && !abandoned(c.failure) && !cut {
			p.stopAt(asked, c, "has no recorded outcome")
			return
		}
		p.reach(asked.process, c.endedAt)
		p.answer(asked, w, c, slices.Concat(c.streamed, c.outcome))
		if cut && c.failure == reprisev1.Reason_REASON_WINDOW_ENDED {
			p.answer(asked, w, c, (&model.Item{Flags: model.FlagClosed}).Append(nil))
		}
	}
	p.use(c)
	p.open[asked.id], p.latest[asked.reservation], p.latestOf[asked.process] = &match{asked, c, model.Epoch(out.Epoch)}, c, c
	p.dealt.answered(asked.id, asked.reservation, c)
}

// answerQueued comes before a command is answered at once, which would overtake those before it that wait for the tape.
// If one of its own window has no outcome, it stops the rerun and returns false.
func (p *part) answerQueued(q queue, w *window) bool {
	ids := p.queued[q]
	delete(p.queued, q)
	for _, id := range ids {
		m := p.open[id]
		if m == nil || p.dealt.commands[id].rank != 0 {
			continue // It has ended.
		}
		c, s, own := m.recorded, p.states[m.recorded], p.windows[m.asked.reservation]
		switch {
		case own.follows(w):
			p.queued[q] = append(p.queued[q], id)
			continue
		case c.outcome == nil && own != w:
			continue
		case c.outcome == nil:
			p.stopAt(m.asked, c, "has no recorded outcome")
			return false
		}
		var rest []byte
		skip := s.passed
		for item := range model.Items(slices.Concat(c.streamed, c.outcome)) {
			if skip > 0 && !isSettings(item) {
				skip--
			} else {
				rest = item.Append(rest)
			}
		}
		s.onTape = false
		p.answer(m.asked, own, c, rest)
	}
	return true
}

// follows reports whether a window would come after another of its device. Those that a rerun makes up all open at once.
func (w *window) follows(other *window) bool {
	if w.book.At != 0 || other.book.At != 0 || w.twin && other.twin {
		return w.granted.Start > other.granted.Start
	}
	return w.book.Id > other.book.Id
}

// borrow notes a command that the job's own loan has answered.
func (p *part) borrow(b *reprisev1.Borrowed) {
	c := p.recorded.borrowed(b)
	recorded := p.borrowed[c.borrowed]
	// Under semantics 2 a loan could answer for another device. Only what the job itself was told may be told again.
	if window := entry(p.dealt.byWindow, b.Reservation).device; b.FromCommand != 0 && window.name != "" && window.name != b.Device &&
		(recorded == nil || recorded.slot != c.slot || recorded.id != c.id) {
		asked := *c
		asked.device = window
		p.mislead()
		p.stopAt(&asked, c, "is for "+window.name+", and the recorded one ran on "+b.Device)
		return
	}
	if recorded != nil {
		p.result.CommandsMatched++
	}
	if b.FromCommand != 0 {
		p.dealt.answered(c.id, c.reservation, c)
	}
}

func (p *part) use(c *command) {
	p.states[c].used = true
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
	return p.firstLeft(anyCommand)
}

// answer gives a command recorded results, at once.
func (p *part) answer(asked *command, w *window, recorded *command, items []byte) {
	in := model.Input{Kind: model.KindResults, Cell: p.id, Source: model.SourceOf(model.NodeID(w.granted.Agent), 0)}
	in.Body = w.appendSettings(nil, asked.reservation, recorded.settings)
	for item := range model.Items(items) {
		if _, later := item.LaterSettings(); later {
			in.Body = model.LaterSettingsItem(asked.reservation, asked.number, item.Payload).Append(in.Body)
			continue
		} else if isSettings(item) {
			in.Body = w.appendSettings(in.Body, asked.reservation, string(item.Payload))
			continue
		}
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
	if !p.stop("command %d %s", asked.id, why) {
		return
	}
	p.result.Asked = &reprisev1.Command{
		Part: uint32(p.id.Part()), Id: asked.id, Reservation: asked.reservation, Device: asked.device.name, Request: payload([]byte(asked.request), true),
	}
	if recorded != nil {
		p.result.Recorded = recorded.describe(p.id)
	}
}

package worker

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A cell's end or failure waits endPatience for the twin, and all else sendPatience, since a route or a window is waiting.
	// Nothing waits at all for a twin that is further behind. Both are several times what the leader takes to see a dispute.
	sendPatience = 250 * time.Millisecond
	endPatience  = 500 * time.Millisecond
	// disputeFor after word of a dispute, nothing leaves on one copy's word. It outlasts a change of leader.
	disputeFor = 2 * time.Second
	// claimEvery, whatever still waits is claimed again.
	claimEvery = 50 * time.Millisecond
	// maxClaims bounds one message.
	maxClaims = 1 << 14
)

// twinning holds back all that cells send, until a second worker has the same to send. Its zero value is that of a copy which has just started.
type twinning struct {
	testimony testimony
	marker    copies.Marker
	inForce   bool

	crossings []awaiting[crossing]
	outputs   []awaiting[*meshpb.Output]
	// weights are those of the above, by cell, and weight is their sum.
	weights   map[model.CellID]int
	weight    int
	throttled throttle
	// claims has the mark of each, and says whether it is seconded.
	claims map[uint64]bool
	// unsent are yet to go to the leader, and due says that something may be free to leave.
	unsent []uint64
	due    bool
	// claimAt is when a claimTick will come, or 0.
	claimAt time.Duration

	// The leader said this at heardAt.
	compared                        model.Epoch
	twinLag, disputedUntil, heardAt time.Duration
	twinTardy, twinBehind           bool
}

// urgency says how something waits for a twin that is late.
type urgency uint8

const (
	// message is a reply, or a crossing that is not final.
	message urgency = iota
	command
	final
)

type wait struct {
	urgency urgency
	cell    model.CellID
	mark    uint64
	epoch   model.Epoch
	since   time.Duration
	weight  int
}

type awaiting[T any] struct {
	what T
	wait
}

type claimTick struct{ at time.Duration }

func (t *twinning) advance(marker model.Seal) {
	inForce, err := rules.For(marker.Semantics)
	t.inForce = err == nil && inForce.AwaitsTwins()
	t.testimony.advance(marker)
}

// claim reports whether the mark is new.
func (t *twinning) claim(mark uint64) bool {
	if _, claimed := t.claims[mark]; claimed {
		return false
	}
	if t.claims == nil {
		t.claims = map[uint64]bool{}
	}
	t.claims[mark], t.unsent = false, append(t.unsent, mark)
	return true
}

// patience returns how long something that has waited since some time may do so. Word of the twin counts only if it came meanwhile.
func (t *twinning) patience(of urgency, since time.Duration) time.Duration {
	patience, late := sendPatience, t.twinTardy
	switch of {
	case final:
		patience, late = endPatience, false
	case message:
		late = t.twinBehind
	case command:
	}
	if t.heardAt > since && (late || t.twinLag >= patience) {
		return 0
	}
	return patience
}

// frees reports whether something may leave, and if so forgets its claim.
func (t *twinning) frees(w *wait, now time.Duration) bool {
	if !t.claims[w.mark] && w.epoch > t.compared && (now-w.since < t.patience(w.urgency, w.since) || now < t.disputedUntil) {
		return false
	}
	delete(t.claims, w.mark)
	t.weigh(w.cell, -w.weight)
	return true
}

// isFinal reports whether a crossing gives its job a result or a failure.
func isFinal(c *crossing) bool {
	var body journalpb.Requests
	return c.Cell == model.Grid && (c.last || proto.Unmarshal(c.Body, &body) == nil &&
		slices.ContainsFunc(body.Requests, func(r *journalpb.Request) bool { return r.GetEscalate() != nil }))
}

// siftCrossings returns those that may go on now, of those just sent and those held before.
func (t *twinning) siftCrossings(sent []crossing, now time.Duration) []crossing {
	if !t.inForce {
		return sent
	}
	for _, c := range sent {
		w := wait{message, model.CellID(c.Source), copies.Dated(t.marker.Crossing(&c.Input), c.Epoch), c.Epoch, now, weightOf(&c.Input)}
		if isFinal(&c) {
			w.urgency = final
		}
		t.claim(w.mark)
		t.weigh(w.cell, w.weight)
		t.crossings = append(t.crossings, awaiting[crossing]{c, w})
	}
	if sent = sent[:0]; !t.due {
		return sent
	}
	// A cell's crossings keep their order, but for those to the grid, which have their own. Its last follows both.
	toGrid, toCells := map[model.CellID]bool{}, map[model.CellID]bool{}
	t.crossings = slices.DeleteFunc(t.crossings, func(a awaiting[crossing]) bool {
		stuck := toCells
		if a.what.Cell == model.Grid {
			stuck = toGrid
		}
		if stuck[a.cell] || a.what.last && toCells[a.cell] || !t.frees(&a.wait, now) {
			stuck[a.cell] = true
			return false
		}
		sent = append(sent, a.what)
		return true
	})
	return sent
}

// siftOutputs is siftCrossings for commands and replies, and follows it.
func (t *twinning) siftOutputs(sent []*meshpb.Output, now time.Duration) []*meshpb.Output {
	if !t.inForce {
		return sent
	}
	sent = slices.DeleteFunc(sent, func(out *meshpb.Output) bool {
		w := wait{urgency: command, cell: model.CellID(out.Cell), epoch: model.Epoch(out.Epoch), since: now}
		if out.Reservation == 0 {
			w.urgency, w.weight = message, replies.Size(out)
		} else if w.epoch <= t.compared {
			return false
		}
		if w.mark = copies.Dated(t.marker.Output(out), w.epoch); t.claim(w.mark) {
			t.weigh(w.cell, w.weight)
			t.outputs = append(t.outputs, awaiting[*meshpb.Output]{out, w})
		}
		return true
	})
	if !t.due {
		return sent
	}
	// A cell's replies keep their order. An agent puts commands in order by itself.
	stuck := map[model.CellID]bool{}
	t.due, t.outputs = false, slices.DeleteFunc(t.outputs, func(a awaiting[*meshpb.Output]) bool {
		free := (a.urgency == command || !stuck[a.cell]) && t.frees(&a.wait, now)
		if free {
			sent = append(sent, a.what)
		} else if a.urgency == message {
			stuck[a.cell] = true
		}
		return free
	})
	return sent
}

func (t *twinning) weigh(cell model.CellID, change int) {
	if t.weights == nil {
		t.weights = map[model.CellID]int{}
	}
	if t.weight, t.weights[cell] = t.weight+change, t.weights[cell]+change; t.weights[cell] == 0 {
		delete(t.weights, cell)
	}
}

// recount reports whether the cells that must wait have changed. What they hold here has the bounds of what is on its way.
func (t *twinning) recount() (changed bool) {
	var cells throttle
	if t.weight > cellInFlight {
		for cell, weight := range t.weights {
			if weight > cellInFlight || t.weight > copyInFlight {
				cells = append(cells, cell)
			}
		}
		slices.Sort(cells)
	}
	changed, t.throttled = !slices.Equal(cells, t.throttled), cells
	return changed
}

// complete lowers an epoch to one through which no crossing waits.
func (t *twinning) complete(through model.Epoch) model.Epoch {
	for i := range t.crossings {
		through = min(through, t.crossings[i].epoch-1)
	}
	return through
}

// earliestReply returns the epoch of the earliest that waits, or replies.Never.
func (t *twinning) earliestReply() model.Epoch {
	from := replies.Never
	for i := range t.outputs {
		if t.outputs[i].urgency == message {
			from = min(from, t.outputs[i].epoch)
		}
	}
	return from
}

func (t *twinning) hear(m *meshpb.Seconded, now time.Duration) {
	for _, mark := range m.Marks {
		if _, claimed := t.claims[mark]; claimed {
			t.claims[mark] = true
		}
	}
	t.compared, t.twinLag, t.due = max(t.compared, model.Epoch(m.Compared)), time.Duration(m.TwinLag), true
	if t.heardAt, t.twinTardy, t.twinBehind = now, m.TwinTardy, m.TwinBehind; m.Disputed {
		t.disputedUntil = now + disputeFor
	}
}

// claimAgain allows for a lost message or a new leader.
func (t *twinning) claimAgain() {
	t.unsent, t.due, t.claimAt = t.unsent[:0], true, 0
	for i := range t.crossings {
		t.unsent = append(t.unsent, t.crossings[i].mark)
	}
	for i := range t.outputs {
		t.unsent = append(t.unsent, t.outputs[i].mark)
	}
}

// receiveAboutTwins takes the messages of twinning and testimony.
func (c *shardCopy) receiveAboutTwins(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case claimTick:
		if m.at == c.twinning.claimAt {
			c.twinning.claimAgain()
		}
	case *meshpb.Seconded:
		if from.Node.Role() == model.Journal && m.Session == c.subscriber.Session() {
			c.twinning.hear(m, c.env.Uptime())
		}
	case *meshpb.Audit:
		if from.Node.Role() == model.Journal {
			c.testify(m)
		}
	}
}

// holdOutputs follows siftCrossings in each flush, and sends the claims of both.
func (c *shardCopy) holdOutputs() {
	t, now := &c.twinning, c.env.Uptime()
	c.questions.mark(c.ready.outputs)
	if c.ready.outputs = t.siftOutputs(c.ready.outputs, now); t.recount() {
		c.throttle()
		c.runSoon()
	}
	if len(t.unsent) == 0 {
		return
	}
	for marks := range slices.Chunk(t.unsent, maxClaims) {
		c.env.Send(actor.Addr{Node: c.orders.leader, Port: actor.LanePort(c.lane)},
			&meshpb.Claims{Shard: uint32(c.subscriber.Shard()), Session: c.subscriber.Session(), Marks: marks})
	}
	if t.unsent = nil; t.claimAt == 0 {
		t.claimAt = now + claimEvery
		c.env.After(claimEvery, claimTick{t.claimAt})
	}
}

package lane

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A replica keeps a receipt for all that takes effect through it on one copy's word, and asks the agreed copies whether they
// sent the same. It always asks about replies and commands, and about stamps once their epoch is found unbalanced.
const (
	auditEvery = 100 * time.Millisecond
	// askAgainAfter without an answer, a question or a finding is repeated.
	askAgainAfter = 400 * time.Millisecond
	// After maxDoubts answers, each copy has had its turn.
	maxDoubts = 4
	// These bound one question, one finding, and what waits for each shard.
	maxAsked, maxFound, maxReceipts = 1 << 15, 1024, 1 << 17
	// Stamps are kept for inquestEpochs after their epoch is chained, up to maxStamps. For that long, an inquest is announced.
	inquestEpochs = 1000
	maxStamps     = 1 << 19
	// These bound what is read back from the log at each announcement.
	recallBytes, recallEntries = 64 << 20, 4096
)

// checks is a replica's part in finding what a wrong copy has sent.
type checks struct {
	claims claims
	marker copies.Marker
	// stamps are those of the entries from since on. since is 0 until an entry has been applied.
	stamps []receipt
	since  uint64
	// No earlier entry has a stamp of an epoch after recalled.
	recalled model.Epoch
	dockets  map[shardID]*docket
	// found are yet to be offered to the control lane, and finding has been.
	found     []*journalpb.WrongSend
	finding   *meshpb.Offer
	offeredAt time.Duration
	ticking   bool
}

type shardID struct {
	lane  model.LaneID
	shard int
}

type receipt struct {
	mark     uint64
	cell, to model.CellID
	epoch    model.Epoch
	kind     journalpb.WrongSend_Kind
	vouched  bool
}

// docket holds the receipts of one shard's sends.
type docket struct {
	waiting, asked  []receipt
	id              uint64
	attempt, doubts int
	askedAt         time.Duration
}

type (
	auditTick struct{}
	relayed   []*meshpb.Output
)

// TellRelayed tells the node's replica of their lane that its relay has taken one copy's outputs.
func TellRelayed(env actor.Env, outputs []*meshpb.Output) {
	if len(outputs) > 0 {
		env.Send(actor.Addr{Node: env.Self().Node, Port: actor.LanePort(model.CellID(outputs[0].Cell).Lane())}, relayed(outputs))
	}
}

func (l *Lane) receiveChecks(from actor.Addr, msg any) bool {
	journal := from.Node.Role() == model.Journal
	switch m := msg.(type) {
	case relayed:
		l.keepOutputs(m)
	case auditTick:
		l.audit()
	case *meshpb.Claims:
		if l.leadsShard(m.Shard) && !journal {
			l.leader.claimed(from, m)
		}
	case *meshpb.Audit:
		if l.leadsShard(m.Shard) && journal && len(m.Epochs) > 0 {
			l.leader.findWitness(from, m)
		}
	case *meshpb.Audited:
		l.audited(m)
	case *meshpb.Inquest:
		if journal {
			l.openInquest(model.Epoch(m.FromEpoch), model.Epoch(m.ThroughEpoch))
		}
	case *meshpb.OfferReply:
		if l.checks.finding == nil || m.Id != l.checks.finding.Id {
			return false
		}
		if m.Status == meshpb.OfferReply_STATUS_SAVED {
			l.checks.finding = nil
		}
	default:
		return false
	}
	return true
}

func (l *Lane) leadsShard(shard uint32) bool {
	return l.leader != nil && l.ID != model.ControlLane && shard < model.ShardsPerLane
}

func (l *Lane) checksSends() bool { return rules.Of(l.ledger.Seal).ChecksSends() }

func (l *Lane) keepOutputs(outputs []*meshpb.Output) {
	if !l.checksSends() {
		return
	}
	for _, out := range outputs {
		r := receipt{mark: l.checks.marker.Output(out), cell: model.CellID(out.Cell), epoch: model.Epoch(out.Epoch)}
		if out.Reservation != 0 {
			r.kind = journalpb.WrongSend_KIND_COMMAND
		}
		l.enter(r)
	}
}

// keepStamps is called with each committed entry.
func (l *Lane) keepStamps(entry []byte) {
	if !l.checksSends() {
		return
	}
	c := &l.checks
	if c.since == 0 {
		c.since, c.recalled = l.ledger.Index, l.ledger.Seal.Epoch+1
	}
	c.noteStamps(entry)
	for len(c.stamps) > maxStamps || len(c.stamps) > 0 && c.stamps[0].epoch+inquestEpochs < l.ledger.Seal.Chained {
		c.stamps = c.stamps[1:]
	}
}

// noteStamps returns the epoch of the entry's seal or marker, or 0.
func (c *checks) noteStamps(entry []byte) (begun model.Epoch) {
	for in := range model.Inputs(entry) {
		switch in.Kind {
		case model.KindCrossing:
			c.stamps = append(c.stamps, receipt{
				mark: c.marker.Crossing(in), cell: model.CellID(in.Source), to: in.Cell, epoch: in.Epoch, kind: journalpb.WrongSend_KIND_CROSSING,
			})
		case model.KindSeal, model.KindMarker:
			begun = in.Epoch
		default:
		}
	}
	return begun
}

// recallStamps reads back the stamps that came before this replica started, as far as those of an epoch.
// The lane waits for the disk meanwhile, so it reads only so much at a time.
func (l *Lane) recallStamps(from model.Epoch) {
	c := &l.checks
	for read := 0; read < recallBytes && c.since > 1 && c.recalled >= from; c.since-- {
		entries, err := l.Log.Entries(l.ID, c.since-1, c.since, entryBytes)
		if err != nil || len(entries) == 0 {
			return // Another replica may still have it.
		}
		c.recalled, read = cmp.Or(c.noteStamps(entries[0].Data), c.recalled), read+max(len(entries[0].Data), recallBytes/recallEntries)
	}
}

// announceInquests repeats itself, in case a message is lost or a replica is away.
func (c *controlDuties) announceInquests() {
	if !c.checksSends() || c.env.Uptime() < c.chain.inquestAt {
		return
	}
	c.chain.inquestAt = c.env.Uptime() + askAgainAfter
	for _, d := range c.chain.divergences {
		if !d.Unbalanced || model.Epoch(d.ThroughEpoch)+inquestEpochs < c.chain.epoch {
			continue
		}
		for lane := range c.topology.Lanes {
			c.toReplicasOf(model.LaneID(lane), &meshpb.Inquest{FromEpoch: d.FromEpoch, ThroughEpoch: d.ThroughEpoch})
		}
	}
}

func (l *Lane) toReplicasOf(lane model.LaneID, msg any) {
	if int(lane) >= len(l.Topology.Lanes) {
		return
	}
	for _, node := range l.Topology.Lanes[lane].Replicas {
		l.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(lane)}, msg)
	}
}

// openInquest is for every replica, since one that has restarted may lack the receipts. The grid logs each finding once.
func (l *Lane) openInquest(from, through model.Epoch) {
	l.recallStamps(from)
	l.checks.stamps = slices.DeleteFunc(l.checks.stamps, func(r receipt) bool {
		if r.epoch < from || r.epoch > through {
			return false
		}
		l.enter(r)
		return true
	})
}

func (l *Lane) enter(r receipt) {
	c, id := &l.checks, shardID{r.cell.Lane(), r.cell.Shard()}
	d := c.dockets[id]
	if d == nil {
		if c.dockets == nil {
			c.dockets = map[shardID]*docket{}
		}
		d = new(docket)
		c.dockets[id] = d
	}
	if len(d.waiting) < maxReceipts {
		d.waiting = append(d.waiting, r)
	}
	l.auditSoon()
}

func (l *Lane) auditSoon() {
	if !l.checks.ticking {
		l.checks.ticking = true
		actor.OnBeat(l.env, auditEvery, auditTick{})
	}
}

func (l *Lane) audit() {
	c := &l.checks
	c.ticking = false
	maps.DeleteFunc(c.dockets, func(_ shardID, d *docket) bool { return len(d.waiting)+len(d.asked) == 0 })
	for _, id := range slices.SortedFunc(maps.Keys(c.dockets), func(a, b shardID) int {
		return cmp.Or(cmp.Compare(a.lane, b.lane), cmp.Compare(a.shard, b.shard))
	}) {
		l.ask(id, c.dockets[id])
	}
	if l.offerFinding(); len(c.dockets) > 0 || c.finding != nil {
		l.auditSoon()
	}
}

func (l *Lane) ask(id shardID, d *docket) {
	now := l.env.Uptime()
	if len(d.asked) == 0 {
		d.waiting = slices.DeleteFunc(d.waiting, func(r receipt) bool {
			// An inquest comes only after every lane has verified its epochs.
			ripe := len(d.asked) < maxAsked && (r.kind == journalpb.WrongSend_KIND_CROSSING || r.epoch <= l.ledger.Verified)
			if ripe {
				d.asked = append(d.asked, r)
			}
			return ripe
		})
		d.id, d.doubts = 0, 0
	}
	if len(d.asked) == 0 || d.id != 0 && now < d.askedAt+askAgainAfter {
		return
	}
	if d.attempt, d.askedAt = d.attempt+1, now; d.id == 0 {
		d.id = l.env.Rand().Uint64() | 1
	}
	question := &meshpb.Audit{Id: d.id, Shard: uint32(id.shard), Attempt: uint32(d.attempt)}
	for _, r := range d.asked {
		question.Epochs, question.Marks = append(question.Epochs, uint64(r.epoch)), append(question.Marks, r.mark)
	}
	if id.lane == l.ID && l.knownLeader != 0 {
		l.env.Send(actor.Addr{Node: l.knownLeader, Port: actor.LanePort(l.ID)}, question)
	} else {
		l.toReplicasOf(id.lane, question)
	}
}

func (l *Lane) audited(m *meshpb.Audited) {
	for _, d := range l.checks.dockets {
		if d.id == m.Id && d.id != 0 {
			l.checks.found = append(l.checks.found, d.judge(m)...)
		}
	}
	l.offerFinding()
}

// judge takes an answer, and returns what it shows to be wrong. It keeps what another copy may know about. It
// keeps every stamp for each copy's turn too, since after a change of leader the wrong copy may vouch for its own.
func (d *docket) judge(m *meshpb.Audited) (wrong []*journalpb.WrongSend) {
	d.id, d.doubts = 0, d.doubts+1
	asked := d.asked
	d.asked = nil
	for place, r := range asked {
		_, denied := slices.BinarySearch(m.Denied, uint32(place))
		_, unknown := slices.BinarySearch(m.Unknown, uint32(place))
		stamp, last := r.kind == journalpb.WrongSend_KIND_CROSSING, d.doubts == maxDoubts
		switch r.vouched = r.vouched || !denied && !unknown; {
		case denied, last && stamp && !r.vouched:
			wrong = append(wrong, &journalpb.WrongSend{Kind: r.kind, Cell: uint64(r.cell), Epoch: uint64(r.epoch), To: uint64(r.to), Unchecked: !denied})
		case !last && (stamp || unknown):
			d.asked = append(d.asked, r)
		}
	}
	return wrong
}

func (l *Lane) offerFinding() {
	c, now := &l.checks, l.env.Uptime()
	switch {
	case c.finding != nil && now >= c.offeredAt+askAgainAfter:
	case c.finding == nil && len(c.found) > 0:
		n := min(len(c.found), maxFound)
		d := &journalpb.Divergence{Sends: c.found[:n], FromEpoch: c.found[0].Epoch}
		for _, send := range d.Sends {
			d.FromEpoch, d.ThroughEpoch = min(d.FromEpoch, send.Epoch), max(d.ThroughEpoch, send.Epoch)
		}
		l.env.Log().Error("a copy has sent what the agreed copies did not", "lane", l.ID, "count", n,
			"cell", model.CellID(d.Sends[0].Cell), "epoch", d.Sends[0].Epoch)
		in := model.Input{
			Kind: model.KindControl, Source: model.SourceOf(l.env.Self().Node, 0),
			Body: model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Divergence{Divergence: d}}),
		}
		c.finding, c.found = &meshpb.Offer{Id: l.env.Rand().Uint64(), Inputs: in.Append(nil)}, c.found[n:]
	default:
		return
	}
	c.offeredAt = now
	l.toReplicasOf(model.ControlLane, c.finding)
	l.auditSoon()
}

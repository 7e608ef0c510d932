package lane

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A lane has a receipt for all that takes effect through it on one copy's word, and asks the agreed copies whether they
// sent the same. It always asks about replies and commands, and about stamps once their epoch is found unbalanced.
const (
	auditEvery = 100 * time.Millisecond
	// askAgainAfter without an answer, a question or a finding is repeated.
	askAgainAfter = 400 * time.Millisecond
	// After maxDoubts answers, each copy has had its turn, and the referee has the last word.
	maxDoubts = 4
	// These bound one question, one finding, and what waits for each shard before the log is read no further.
	maxAsked, maxFound, maxReceipts = 1 << 15, 1024, 1 << 17
)

// checks is a replica's part in finding what a wrong copy has sent.
type checks struct {
	claims  claims
	marker  copies.Marker
	sums    sums
	dockets map[shardID]*docket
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
	// index is the entry of a reply's or command's, if it is in one.
	index   uint64
	kind    journalpb.WrongSend_Kind
	vouched bool
}

// docket holds the receipts of one shard's sends.
type docket struct {
	waiting, asked  []receipt
	id              uint64
	attempt, doubts int
	askedAt         time.Duration
}

type auditTick struct{}

func (l *Lane) receiveChecks(from actor.Addr, msg any) bool {
	journal := from.Node.Role() == model.Journal
	switch m := msg.(type) {
	case *meshpb.SaveReceipts:
		if l.leader != nil && journal && l.checksSends() && wellFormed(m.Receipts) {
			l.leader.saveReceipts(from, m)
		}
	case *meshpb.ReceiptsSaved:
		if journal {
			l.receiptsSaved(m)
		}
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
		if journal && l.leader != nil {
			l.leader.openInquest(model.Epoch(m.FromEpoch), model.Epoch(m.ThroughEpoch))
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

// keepChecks is called with each committed entry.
func (l *Lane) keepChecks(index uint64, entry []byte) {
	if l.ID == model.ControlLane || !l.checksSends() {
		return
	}
	l.checks.sums.advance(index, l.ledger.Seal.Chained)
	for in := range model.Inputs(entry) {
		switch l.checks.sums.note(in); {
		case l.leader == nil || in.Kind != model.KindReceipts:
		case l.checks.crowded():
			l.leader.auditor.putOff(index)
		default:
			l.enterSaved(index, in)
		}
	}
}

// crowded reports whether receipts must stay in the log for now.
func (c *checks) crowded() bool {
	for _, d := range c.dockets {
		if len(d.waiting) >= maxReceipts {
			return true
		}
	}
	return false
}

// enterSaved takes an input's receipts, if it has any.
func (l *Lane) enterSaved(index uint64, in *model.Input) {
	if in.Kind != model.KindReceipts {
		return
	}
	if r := new(journalpb.Receipts); proto.Unmarshal(in.Body, r) == nil && wellFormed(r) {
		l.enterReceipts(r, index)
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
	if len(d.waiting) < maxReceipts || r.index != 0 || r.kind == journalpb.WrongSend_KIND_CROSSING {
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
	if d.doubts == maxDoubts {
		l.appeal(d)
		return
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

// judge takes an answer, and returns what it shows to be wrong. It keeps what another copy or the referee may know about.
// It keeps every stamp for each copy's turn too, since one that nobody vouches for is taken to be wrong.
func (d *docket) judge(m *meshpb.Audited) []*journalpb.WrongSend {
	var wrong, unchecked []*journalpb.WrongSend
	d.id, d.doubts = 0, d.doubts+1
	asked := d.asked
	d.asked = nil
	for place, r := range asked {
		_, denied := slices.BinarySearch(m.Denied, uint32(place))
		_, unknown := slices.BinarySearch(m.Unknown, uint32(place))
		stamp, last := r.kind == journalpb.WrongSend_KIND_CROSSING, d.doubts > maxDoubts
		switch r.vouched = r.vouched || !denied && !unknown; {
		case denied:
			wrong = append(wrong, r.accuse(false))
		case last && stamp && !r.vouched:
			unchecked = append(unchecked, r.accuse(true))
		case !last && !r.vouched, stamp && d.doubts < maxDoubts:
			d.asked = append(d.asked, r)
		}
	}
	return append(wrong, unchecked...)
}

func (r *receipt) accuse(unchecked bool) *journalpb.WrongSend {
	return &journalpb.WrongSend{Kind: r.kind, Cell: uint64(r.cell), Epoch: uint64(r.epoch), To: uint64(r.to), Unchecked: unchecked}
}

func (l *Lane) offerFinding() {
	c, now := &l.checks, l.env.Uptime()
	switch {
	case c.finding != nil && now >= c.offeredAt+askAgainAfter:
	case c.finding == nil && len(c.found) > 0:
		// A fault says either that its sends were wrong, or that they may have been.
		n := min(len(c.found), maxFound)
		if other := slices.IndexFunc(c.found[:n], func(s *journalpb.WrongSend) bool { return s.Unchecked != c.found[0].Unchecked }); other > 0 {
			n = other
		}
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

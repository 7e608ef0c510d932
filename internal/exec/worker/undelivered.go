package worker

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A new copy waits for word that the replies of verified epochs are delivered: for inheritFor,
	// or while another copy is at it, for longestInheritance. It holds up to inheritedBytes of them meanwhile.
	inheritFor, longestInheritance = 1500 * time.Millisecond, replies.LongestTransit + 2*time.Second
	inheritedBytes                 = 4 << 20
	// It tells of no loss of replies that a relay still holds, for longestHolding at most.
	longestHolding = longestInheritance + replies.LongestTransit
)

// undelivered keeps a shard's replies from being lost in silence with both of its copies. See package replies.
type undelivered struct {
	// waived says that relays may be of a release that knows nothing of this.
	waived bool
	// origin is the epoch of the checkpoint that the copy began from. It sends no reply through that one, though it may go back further.
	origin model.Epoch
	// from is the earliest epoch of a reply that this copy still answers for.
	from model.Epoch
	// elsewhere is the epoch through which another copy has delivered them, and told the latest that this one has named.
	elsewhere, told model.Epoch
	// unknown, unless 0, is an epoch whose replies may be undelivered, like those before it, and will not be sent again. Their loss has been announced, if announced says so.
	unknown   model.Epoch
	announced bool
	// The times of the next epoch, which is afterUnknown, and of the verified one may show that they are delivered.
	verified     model.Epoch
	afterUnknown model.Time
	timeline     replies.Timeline
	// inherited are the replies of epochs that were verified when this copy began.
	inherited                   []*meshpb.Output
	bytes                       int
	began, waitUntil, heldUntil time.Duration
}

// inheritReplies is called as the copy starts from a checkpoint. One that goes back for an audit answers for no more than it did.
func (c *shardCopy) inheritReplies() {
	news := c.subscriber.News
	delivered := news.DeliveredAtStart
	if news.Origin > news.Checkpoint {
		delivered = max(delivered, c.undelivered.delivered())
	}
	c.undelivered = inherit(news.Origin, news.VerifiedAtStart, c.env.Uptime())
	c.deliveredElsewhere(&meshpb.Delivered{Epoch: uint64(delivered)})
	c.nameDelivered(0)
}

func inherit(checkpoint, verified model.Epoch, now time.Duration) undelivered {
	u := undelivered{origin: checkpoint, began: now, waitUntil: now + inheritFor, unknown: checkpoint, from: cmp.Or(checkpoint, replies.Never)}
	if checkpoint+replies.Margin <= verified {
		u.unknown, u.verified, u.from = verified-replies.Margin, verified, replies.Never
	}
	return u
}

// delivered returns an epoch through which no copy need answer for the replies again. The lane saves it, as relays forget.
func (u *undelivered) delivered() model.Epoch { return max(u.told, u.elsewhere) }

// judging reports whether markers that have yet to come may show that nothing is unknown.
func (u *undelivered) judging() bool { return u.verified != 0 }

// sends reports whether an output is to go out now. It keeps one that earlier copies may not have delivered.
func (c *shardCopy) sends(out *meshpb.Output) bool {
	u, epoch, verified := &c.undelivered, model.Epoch(out.Epoch), c.subscriber.News.VerifiedAtStart
	if !replies.Promised(out) || u.waived || epoch+replies.Margin <= verified || epoch <= min(verified, max(u.origin, u.elsewhere)) {
		return epoch > verified
	}
	if u.from = min(u.from, epoch); epoch <= verified {
		if u.inherited, u.bytes = append(u.inherited, out), u.bytes+replies.Size(out); u.bytes > inheritedBytes {
			c.sendInherited()
		}
	}
	return epoch > verified
}

func (c *shardCopy) sendInherited() {
	u := &c.undelivered
	c.ready.outputs, u.inherited, u.bytes = append(c.ready.outputs, u.inherited...), nil, 0
}

// deliveredElsewhere takes word of other copies' replies.
func (c *shardCopy) deliveredElsewhere(m *meshpb.Delivered) {
	u := &c.undelivered
	if u.elsewhere = max(u.elsewhere, model.Epoch(m.Epoch)); u.elsewhere >= u.unknown {
		u.unknown = 0
	}
	if m.Ongoing && !u.announced {
		u.waitUntil = min(c.env.Uptime()+inheritFor, u.began+longestInheritance)
	}
	if u.unknown != 0 && model.Epoch(m.Held) >= u.unknown {
		u.heldUntil = min(c.env.Uptime()+inheritFor, u.began+longestHolding)
	}
	u.inherited = slices.DeleteFunc(u.inherited, func(out *meshpb.Output) bool {
		if out.Epoch <= m.Epoch {
			u.bytes -= replies.Size(out)
		}
		return out.Epoch <= m.Epoch
	})
}

// probeReplies asks how far the replies have come, and lets the relay say later what this copy would have.
// The probe carries a notice of loss, which the relay holds just as it does those replies.
func (c *shardCopy) probeReplies() {
	u, probe := &c.undelivered, c.replies.Probe()
	if !u.waived && (u.unknown == 0 || u.announced) && len(u.inherited) == 0 {
		unsent := min(c.replies.Dropped(), c.earliestUnsent())
		probe.Batch.Covers, probe.Batch.Leader = uint64(min(c.complete(), unsent-1)), uint32(c.orders.leader)
	}
	c.relay(probe)
}

// earliestUnsent returns the earliest epoch of a reply that has yet to leave, or replies.Never.
func (c *shardCopy) earliestUnsent() model.Epoch {
	return min(replies.Earliest(c.ready.outputs), replies.Earliest(c.held.outputs), c.twinning.earliestReply())
}

// reviewReplies is called at each tick.
func (c *shardCopy) reviewReplies() {
	u := &c.undelivered
	if u.waived {
		c.undelivered = undelivered{from: replies.Never, waived: true}
		return
	}
	if c.env.Uptime() >= u.waitUntil {
		switch c.sendInherited(); {
		case u.judging(), !u.announced && c.env.Uptime() < u.heldUntil:
		case u.unknown != 0 && !u.announced:
			c.replies.Lost(replies.Loss{Before: u.began, Through: u.unknown})
			u.announced = true
		case !c.replies.Telling():
			u.unknown = 0
		}
	}
	u.from = min(c.replies.Earliest(), replies.Earliest(u.inherited), c.earliestUnsent())
	if u.unknown != 0 && !u.judging() {
		u.from = min(u.from, u.unknown)
	}
	// This copy's relay may be unable to let go, while its twin's has.
	if u.from = max(u.from, u.elsewhere+1); u.from < c.complete() && c.complete()-u.from > replies.Margin/2 {
		c.nameDelivered(0)
	}
	if through := min(c.complete(), u.from-1); u.unknown != 0 || len(u.inherited) > 0 {
		c.nameDelivered(0)
	} else if through > u.told || u.from != replies.Never {
		u.told = through
		c.nameDelivered(through)
	}
}

func (u *undelivered) advance(marker model.Seal) {
	inForce, err := rules.For(marker.Semantics)
	u.waived = err == nil && !inForce.AnswersForReplies()
	switch marker.Epoch {
	case u.unknown + 1:
		// A copy never sees its checkpoint's marker. Later copies judge that epoch by this time too.
		u.timeline.Note(u.unknown, marker.Time)
		u.afterUnknown = marker.Time
	case u.verified:
		if u.verified = 0; u.afterUnknown+replies.MarginTime <= marker.Time {
			u.unknown = 0
		}
		u.from = min(u.from, cmp.Or(u.unknown, replies.Never))
	}
	u.timeline.Note(marker.Epoch, marker.Time)
}

// nameDelivered only asks, if through is 0.
func (c *shardCopy) nameDelivered(through model.Epoch) {
	m := &meshpb.Delivered{Epoch: uint64(through)}
	if u := &c.undelivered; through == 0 && (u.unknown != 0 || len(u.inherited) > 0) {
		m.AnswersFrom = uint64(u.origin) + 1
	}
	c.env.Send(actor.Addr{Node: c.orders.leader, Port: actor.PortMain}, m)
}

// reportable returns the latest of the complete epochs that may be verified.
func (c *shardCopy) reportable(complete model.Epoch) model.Epoch {
	u := &c.undelivered
	if u.waived || u.from > complete {
		return complete
	}
	return min(complete, u.timeline.Within(u.from))
}

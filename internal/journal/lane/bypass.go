package lane

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// bypassAfter without an answer to WhoLeads, a replica counts as out of reach.
const bypassAfter = 100 * time.Millisecond

// savedWithin lets the answer to another lane's crossings share a packet with this lane's own.
const savedWithin = 5 * time.Millisecond

// bypasses is the Env through which a leader offers crossings. Two leaders may both keep their majorities while the link between
// them is cut, so an offer to one that is out of reach goes by way of another replica of its lane.
type bypasses struct {
	actor.Env
	lane   model.LaneID
	router *producer.Router
	// silentSince holds the replicas that have been asked who leads, and have yet to answer.
	silentSince map[actor.Addr]time.Duration
	// used are the lanes to which an offer has taken a bypass since the last retry.
	used []model.LaneID
}

func (b *bypasses) unreached(replica actor.Addr) bool {
	since, silent := b.silentSince[replica]
	return silent && b.Uptime()-since >= bypassAfter
}

// Send implements actor.Env.
func (b *bypasses) Send(to actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.WhoLeads:
		if _, silent := b.silentSince[to]; !silent {
			b.silentSince[to] = b.Uptime()
		}
	case *meshpb.Offer:
		if b.unreached(to) && b.bypass(to, m) {
			return
		}
	}
	b.Env.Send(to, msg)
}

// bypass reports whether it has found a way.
func (b *bypasses) bypass(to actor.Addr, offer *meshpb.Offer) bool {
	lane, _ := to.Port.Lane()
	for _, node := range b.router.Replicas(lane) {
		if via := (actor.Addr{Node: model.NodeID(node), Port: to.Port}); via.Node != b.Self().Node && !b.unreached(via) {
			b.used = append(b.used, lane)
			b.Env.Send(via, &meshpb.Bypass{Sender: uint32(b.Self().Node), Lane: uint32(b.lane), Receiver: uint32(to.Node), Kind: &meshpb.Bypass_Offer{Offer: offer}})
			return true
		}
	}
	return false
}

// retry asks over the cut links again, which is how one is found to be mended.
func (b *bypasses) retry() {
	for _, lane := range b.used {
		b.router.Suspect(lane)
	}
	b.used = b.used[:0]
}

// takeBypass passes a message on, or at either end, takes it as if it had come directly.
func (l *Lane) takeBypass(from actor.Addr, m *meshpb.Bypass) {
	sender := actor.Addr{Node: model.NodeID(m.Sender), Port: actor.LanePort(model.LaneID(m.Lane))}
	receiver := model.NodeID(m.Receiver)
	switch {
	case from.Node.Role() != model.Journal || m.Kind == nil:
	case m.GetReply() != nil && sender == l.env.Self():
		l.Receive(actor.Addr{Node: receiver, Port: from.Port}, m.GetReply())
	case m.GetReply() != nil:
		l.env.Send(sender, m)
	case receiver != l.env.Self().Node:
		l.env.Send(actor.Addr{Node: receiver, Port: l.env.Self().Port}, m)
	case l.leader != nil:
		l.leader.answers.via[sender] = from
		l.leader.duties.Desk().Receive(sender, m.GetOffer())
	}
}

// returnWays is the Env through which a leader answers offers: each by the way that its sender's latest came.
type returnWays struct {
	actor.Env
	// via holds the replica through which another lane's leader reaches this one, if it needs a bypass.
	via map[actor.Addr]actor.Addr
}

// Send implements actor.Env.
func (r returnWays) Send(to actor.Addr, msg any) {
	reply, isReply := msg.(*meshpb.OfferReply)
	if via, bypassed := r.via[to]; bypassed && isReply {
		lane, _ := to.Port.Lane()
		to, msg = via, &meshpb.Bypass{Sender: uint32(to.Node), Lane: uint32(lane), Receiver: uint32(r.Self().Node), Kind: &meshpb.Bypass_Reply{Reply: reply}}
	}
	if _, ofLane := to.Port.Lane(); isReply && ofLane && reply.Status == meshpb.OfferReply_STATUS_SAVED {
		r.SendWithin(savedWithin, to, msg)
	} else {
		r.Env.Send(to, msg)
	}
}

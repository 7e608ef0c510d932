package producer

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Workers and agents dial the journal, so only they can tell which replicas they reach. Each question
// about a lane's leader names those that have stopped answering, and the lane moves its lead and its feeds accordingly.

const (
	// A replica is unreached once it has sent nothing for unreachedAfter, and through unreachedAsks questions.
	unreachedAfter = 250 * time.Millisecond
	unreachedAsks  = 2
	// reconnectWithin is how long the other links may take to come back, once one has, after this node lost them all.
	reconnectWithin = 4 * time.Second
	// rollCallEvery paces the questions that notice a cut to a follower, and the end of any cut.
	rollCallEvery = time.Second
)

type rollCall struct{ owner *Router }

// silence is that of a replica that has been asked, and has sent nothing since.
type silence struct {
	node  uint32
	since time.Duration
	asks  int
}

func (s silence) unreached(now time.Duration) bool {
	return s.asks >= unreachedAsks && now-s.since >= unreachedAfter
}

// ask notes a question to these replicas, and returns those that are unreached.
func (rt *route) ask(replicas []uint32, now time.Duration) (unreached []uint32) {
	silences := make([]silence, len(replicas))
	for i, node := range replicas {
		s := silence{node: node, since: now}
		if at := slices.IndexFunc(rt.silences, func(s silence) bool { return s.node == node }); at >= 0 {
			s = rt.silences[at]
		}
		if s.unreached(now) {
			unreached = append(unreached, node)
		}
		s.asks++
		silences[i] = s
	}
	if len(unreached) == len(replicas) {
		unreached = nil // it is this node that is cut off
	}
	rt.silences, rt.accused = silences, len(unreached) > 0
	return unreached
}

// showsReach is false for the answer to a worker's offer, which may have come to the replica through another.
func (r *Router) showsReach(msg any) bool {
	_, answersOffer := msg.(*meshpb.OfferReply)
	return !answersOffer || r.env.Self().Node.Role() != model.Worker
}

// heard ends a replica's silence, and takes back at once a report of it.
func (r *Router) heard(lane model.LaneID, node model.NodeID) {
	rt := &r.routes[lane]
	at := slices.IndexFunc(rt.silences, func(s silence) bool { return s.node == uint32(node) })
	if at < 0 {
		return
	}
	now := r.env.Uptime()
	wasUnreached := rt.silences[at].unreached(now)
	if wasUnreached && len(rt.silences) == len(r.Replicas(lane)) {
		for i := range rt.silences {
			rt.silences[i].since = now + reconnectWithin
		}
	}
	if rt.silences = slices.Delete(rt.silences, at, at+1); wasUnreached && rt.accused {
		r.Suspect(lane)
	}
}

func (r *Router) dials() bool { return r.env.Self().Node.Role() != model.Journal }

// callRoll asks again wherever a replica is silent, and in the lanes that are in use, so that even a replica which has restarted
// knows whom to tell when it wins. A worker makes little use of the control lane, and there may be hundreds.
func (r *Router) callRoll() {
	r.planned = false
	for i := range r.routes {
		lane, rt := model.LaneID(i), &r.routes[i]
		if len(rt.silences) > 0 || rt.accused || rt.used && (lane != model.ControlLane || r.env.Self().Node.Role() != model.Worker) {
			r.Suspect(lane)
		}
		rt.used = false
	}
}

func (r *Router) planRollCall() {
	if !r.planned {
		r.planned = true
		actor.OnBeat(r.env, rollCallEvery, rollCall{r})
	}
}

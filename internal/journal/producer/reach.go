package producer

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Workers and agents dial the journal, so only they can tell which replicas they reach. Each question
// about a lane's leader names those that have stopped answering, and the lane moves its lead and its feeds accordingly.

const (
	// A replica is unreached once it has sent nothing for unreachedAfter, and through unreachedAsks questions.
	unreachedAfter = 250 * time.Millisecond
	unreachedAsks  = 2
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

// ask notes a question to these replicas, and returns those that are unreached.
func (rt *route) ask(replicas []uint32, now time.Duration) (unreached []uint32) {
	silences := make([]silence, len(replicas))
	for i, node := range replicas {
		s := silence{node: node, since: now}
		if at := slices.IndexFunc(rt.silences, func(s silence) bool { return s.node == node }); at >= 0 {
			s = rt.silences[at]
		}
		if s.asks >= unreachedAsks && now-s.since >= unreachedAfter {
			unreached = append(unreached, node)
		}
		s.asks++
		silences[i] = s
	}
	rt.silences, rt.accused = silences, len(unreached) > 0
	return unreached
}

func (rt *route) heard(node model.NodeID) {
	rt.silences = slices.DeleteFunc(rt.silences, func(s silence) bool { return s.node == uint32(node) })
}

func (r *Router) dials() bool { return r.env.Self().Node.Role() != model.Journal }

// callRoll asks again wherever a replica is silent. A worker is fed by followers, so it also asks in the lanes that it serves.
func (r *Router) callRoll() {
	r.planned = false
	for i := range r.routes {
		lane, rt := model.LaneID(i), &r.routes[i]
		if len(rt.silences) > 0 || rt.accused || rt.used && lane != model.ControlLane && r.env.Self().Node.Role() == model.Worker {
			r.Suspect(lane)
		}
		rt.used = false
	}
}

func (r *Router) planRollCall() {
	if !r.planned && r.dials() {
		r.planned = true
		actor.OnBeat(r.env, rollCallEvery, rollCall{r})
	}
}

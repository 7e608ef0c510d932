package shortcut

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/replica"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// Each further lane lets messages wait gapPerLane for company, so that a sender's packets do not grow with the lanes.
	gapPerLane = 500 * time.Microsecond
	// A leader's own word has a hop to spare, so it waits for an offer's packet.
	leaderSlack = Far / 4
	// Crossings of over mostBytes at once wait for the link more than for the hop, and go only the long way.
	mostBytes = 64 << 10
)

// Ways are the shortcuts of a replica or a tap. The zero value has none.
type Ways struct {
	to    []*meshpb.Shortcut
	until time.Duration
	told  replica.SavedLog
}

// Set takes a leader's plan.
func (w *Ways) Set(env actor.Env, m *meshpb.Shortcuts) {
	*w = Ways{to: m.To, until: env.Uptime() + life}
}

func (w *Ways) open(env actor.Env) bool { return len(w.to) > 0 && env.Uptime() < w.until }

func (w *Ways) send(env actor.Env, slack time.Duration, way *meshpb.Shortcut, msg any) {
	to := actor.Addr{Node: model.NodeID(way.Node), Port: actor.LanePort(model.LaneID(way.Lane))}
	env.SendWithin(max(slack, gapPerLane*time.Duration(len(w.to)-1)), to, msg)
}

// Tell is called after each Flush of a replica, and says what it has saved since.
func (w *Ways) Tell(env actor.Env, raft *replica.Group) {
	if !w.open(env) {
		return
	}
	h, slack := raft.SavedLog(), time.Duration(0)
	if h == w.told || h.Index == 0 {
		return
	}
	if w.told = h; raft.Leading() {
		slack = leaderSlack
	}
	m := &meshpb.SavedLog{Term: h.Term, Index: h.Index, Roll: h.Roll, Quorum: uint32(h.Quorum)}
	for _, way := range w.to {
		w.send(env, slack, way, m)
	}
}

// Vouch is called with the vouches that a lane's tap is about to send to its leader.
func (w *Ways) Vouch(env actor.Env, lane model.LaneID, vouches []*meshpb.Vouch) {
	if !w.open(env) {
		return
	}
	var messages [mostLanes]*meshpb.ShortcutVouches
	for _, whole := range vouches {
		var parts [mostLanes]*meshpb.Vouch
		for run := range gate.Runs(whole) {
			at := w.find(&run)
			if at < 0 {
				continue
			}
			if messages[at] == nil {
				messages[at] = &meshpb.ShortcutVouches{Lane: uint32(lane)}
			}
			if parts[at] == nil {
				parts[at] = &meshpb.Vouch{Shard: whole.Shard, AheadTerm: whole.AheadTerm, AheadIndex: whole.AheadIndex}
				messages[at].Vouches = append(messages[at].Vouches, parts[at])
			}
			run.AddTo(parts[at])
		}
	}
	for at, m := range messages {
		if m != nil {
			w.send(env, 0, w.to[at], m)
		}
	}
}

// find returns the place of the way that a run takes, or -1.
func (w *Ways) find(run *gate.Run) int {
	for at, way := range w.to[:min(len(w.to), mostLanes)] {
		if way.Lane == run.Channel && bytesOf(run.Bodies) <= mostBytes {
			return at
		}
	}
	return -1
}

func bytesOf(bodies [][]byte) (bytes int) {
	for _, body := range bodies {
		bytes += len(body)
	}
	return bytes
}

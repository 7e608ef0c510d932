package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/slack"
)

// All that a replica does to catch up follows from the entries that it is sent: the leader's reads and link, and its own syncs,
// grid and index. So the leader paces those, by how long its commits take.

const (
	// Entries are old once they have been committed for one to two agedAfter. A commit that takes as long may need the replica that is behind.
	agedAfter = 250 * time.Millisecond
	// Each replica may always get old entries at twice the lane's pace, and at leastCatchUp bytes a second. With slack, that grows mostCatchUp times.
	leastCatchUp, mostCatchUp = 1 << 20, 1024
	// The valve opens for a sip at a time.
	sip = 10 * time.Millisecond
)

// valve is a leader's bound on the old entries that it sends.
type valve struct {
	// Entries through old are paced, and those through aging will be from agesAt.
	old, aging uint64
	agesAt     time.Duration

	// One entry at a time is timed until its commit.
	timed   uint64
	timedAt time.Duration
	commits slack.Gauge
	share   slack.Share

	// bytes may still be sent. Raft has asked for old entries since filledAt if wanted is set, and before that, last at wantedAt.
	bytes              int
	wanted             bool
	filledAt, wantedAt time.Duration
}

// allows returns how many bytes may be read from an index on. Any at all are enough for one entry.
func (v *valve) allows(from uint64, bytes int) int {
	if from > v.old {
		return bytes
	}
	v.wanted = true
	return min(bytes, v.bytes)
}

func (v *valve) passed(entries []wal.Entry) {
	for i := 0; i < len(entries) && entries[i].Index <= v.old; i++ {
		v.bytes -= len(entries[i].Data)
	}
}

// time follows the commits, and reports whether they go on.
func (v *valve) time(now time.Duration, commit, last uint64) (flowing bool) {
	if v.timed != 0 && commit >= v.timed {
		v.commits.Note(now-v.timedAt, 1)
		v.timed = 0
	}
	if v.timed == 0 && last > commit {
		v.timed, v.timedAt = last, now
	}
	if now >= v.agesAt {
		v.old, v.aging, v.agesAt = v.aging, commit, now+agedAfter
	}
	return v.timed == 0 || now < v.timedAt+agedAfter
}

func (g *Group) checkValve() {
	v := &g.store.valve
	if !v.time(g.now, g.commit, g.last.index) {
		v.old = 0
	}
	late := v.commits.Late(g.now)
	if !v.wanted || !g.reached(v.filledAt+sip) {
		return
	}
	if g.now > v.wantedAt+time.Second {
		v.share = slack.Share{}
	}
	var behind []uint64
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if node := model.NodeID(id); node != g.self && pr.Next <= v.aging && g.following(g.peer(node)) {
			behind = append(behind, id)
		}
	})
	perSecond := float64(len(behind)*max(leastCatchUp, 2*g.weight.bytesPerS)) * v.share.Times(g.now, late, mostCatchUp)
	v.bytes = min(v.bytes, 0) + int(perSecond*min(g.now-v.filledAt, slack.Period).Seconds())
	v.wanted, v.filledAt, v.wantedAt = false, g.now, g.now
	if v.bytes <= 0 && v.old > 0 && len(behind) > 0 {
		v.wanted = true
		g.wakeBy(g.now + sip)
		return
	}
	for i := range behind {
		g.nudge(behind[(i+int(g.now/sip))%len(behind)]) // They take turns at being first.
	}
	g.wakeBy(g.now + sip)
}

// nudge stands in for a follower, since Raft sends more when one answers.
func (g *Group) nudge(follower uint64) {
	g.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(follower)})
}

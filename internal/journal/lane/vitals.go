package lane

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

const (
	// troubleLife is how long a copy's word holds. It is renewed each second.
	troubleLife = 3 * time.Second
	// maxTroubleRunes bounds what a worker can make a replica keep.
	maxTroubleRunes = 400
	// Commits are slow if one had waited for slowCommit at slowTicks of a leader's last 64.
	slowCommit, slowTicks = 500 * time.Millisecond, 20
)

// vitals is what every replica keeps of the lane's health, so that a change of leader hides nothing.
type vitals struct {
	board    stall.Board
	troubles map[troubled]trouble
	// overdue has a bit for each of the latest ticks as leader, and longestCommit is the longest wait among those that are set.
	overdue       uint64
	longestCommit time.Duration
}

// troubled is a node's copy of a shard.
type troubled struct {
	node  model.NodeID
	shard int
}

type trouble struct {
	cause string
	at    time.Duration
}

// tick is called each second.
func (v *vitals) tick(now time.Duration, marks []stall.Mark, leading bool) {
	v.board.Note(now, marks...)
	maps.DeleteFunc(v.troubles, func(_ troubled, t trouble) bool { return now-t.at > troubleLife })
	if !leading {
		v.overdue = 0
	}
}

func (v *vitals) noteTrouble(from model.NodeID, m *meshpb.Trouble, now time.Duration) {
	if v.troubles == nil {
		v.troubles = map[troubled]trouble{}
	}
	v.troubles[troubled{from, int(m.Shard)}] = trouble{fmt.Sprintf("%.*s", maxTroubleRunes, m.Cause), now}
}

// timeCommits is called at each of a leader's ticks, with how long the oldest open entry has waited.
func (v *vitals) timeCommits(wait time.Duration) {
	if v.overdue <<= 1; v.overdue == 0 {
		v.longestCommit = 0
	}
	if wait >= slowCommit {
		v.overdue, v.longestCommit = v.overdue|1, max(v.longestCommit, wait)
	}
}

// problems lists what has stopped advancing in the lane, and why.
func (v *vitals) problems(log *logbook.Log, marks []stall.Mark) []string {
	problems := v.board.Problems(log.Env.Uptime(), marks...)
	if bits.OnesCount64(v.overdue) >= slowTicks {
		problems = append(problems, fmt.Sprintf("lane %d takes up to %v to commit%s", log.Lane, v.longestCommit.Round(logbook.TickEvery), slowDisks(log)))
	}
	return problems
}

// slowDisks ends a sentence about slow commits with the disks that are slow enough to explain them. Full cores or links look alike, so those are not named.
func slowDisks(log *logbook.Log) string {
	var slow []string
	for _, peer := range log.Raft.Peers() {
		if delay := log.Raft.DiskDelay(peer.Node); delay >= slowCommit/2 {
			slow = append(slow, fmt.Sprintf("%s takes %v for a write", peer.Node, delay.Round(10*time.Millisecond)))
		}
	}
	if len(slow) == 0 {
		return ""
	}
	return "; the disk of " + strings.Join(slow, ", and that of ")
}

// copyTroubles names each node's first, since a full disk is that of all its copies.
func (v *vitals) copyTroubles(log *logbook.Log) (problems []string) {
	ids := slices.SortedFunc(maps.Keys(v.troubles), func(a, b troubled) int { return cmp.Or(cmp.Compare(a.node, b.node), a.shard-b.shard) })
	for _, id := range slices.CompactFunc(ids, func(a, b troubled) bool { return a.node == b.node }) {
		problems = append(problems, fmt.Sprintf("%s on %s: %s", log.NameShard(id.shard), id.node, v.troubles[id].cause))
	}
	return problems
}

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
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

const (
	// troubleLife is how long a copy's word holds. It is renewed each second.
	troubleLife = 3 * time.Second
	// maxTroubleRunes bounds what a worker can make a replica keep.
	maxTroubleRunes = 400
	// Commits are slow if one had waited for slowCommit at slowTicks of a leader's last 64.
	slowCommit, slowTicks = 500 * time.Millisecond, 20
	// mostNamed bounds a list of causes.
	mostNamed = 3
)

// vitals is what every replica keeps of the lane's health, so that a change of leader hides nothing.
type vitals struct {
	board    stall.Board
	troubles map[copyID]trouble
	heeded   heeded
	// spoiler is the last node known to have stored a checkpoint that cannot be used.
	spoiler model.NodeID
	// slow is what a leader last said of its workers, at slowAt.
	slow   *meshpb.SlowWorkers
	slowAt time.Duration
	// surged says that logical time ran at over three times its usual speed up to the last tick, when it was sealedAt.
	surged   bool
	sealedAt model.Time
	// overdue has a bit for each of the latest ticks as leader, and longestCommit is the longest wait among those that are set.
	overdue       uint64
	longestCommit time.Duration
}

type copyID struct {
	shard int
	node  model.NodeID
}

type trouble struct {
	cause string
	at    time.Duration
}

// tick is called each second.
func (v *vitals) tick(l *Lane) {
	now := l.env.Uptime()
	v.board.Note(now, l.marks()...)
	v.heeded.expire(now)
	v.surged, v.sealedAt = v.sealedAt != 0 && l.ledger.Seal.Time > v.sealedAt+model.Time(3*time.Second), l.ledger.Seal.Time
	maps.DeleteFunc(v.troubles, func(_ copyID, t trouble) bool { return now-t.at > troubleLife })
	if l.leader == nil {
		v.overdue = 0
	}
}

// receive reports whether msg was about the health of a node.
func (v *vitals) receive(l *Lane, from actor.Addr, msg any) bool {
	switch m := msg.(type) {
	case *meshpb.Trouble:
		if v.troubles == nil {
			v.troubles = map[copyID]trouble{}
		}
		if int(m.Shard) < l.ID.Shards() {
			v.troubles[copyID{int(m.Shard), from.Node}] = trouble{fmt.Sprintf("%.*s", maxTroubleRunes, m.Cause), l.env.Uptime()}
		}
	case *meshpb.SlowWorkers:
		if from.Node.Role() == model.Journal {
			v.slow, v.slowAt = m, l.env.Uptime()
		}
	case *meshpb.Heeded:
		if from.Node.Role() == model.Journal {
			l.noteHeeded(model.NodeID(m.Node), m.Term, m.Backed)
		}
	default:
		return false
	}
	return true
}

// marks are of what always advances, since even an idle cluster seals epochs. Only a leader knows the causes.
func (l *Lane) marks() []stall.Mark {
	books := l.ledger
	marks := []stall.Mark{
		{What: fmt.Sprintf("lane %d", l.ID), At: uint64(books.Seal.Epoch)},
		{What: fmt.Sprintf("the verification of lane %d", l.ID), At: uint64(books.Verified), Idle: books.Verified >= books.Seal.Epoch},
	}
	if l.ID == model.ControlLane {
		marks = append(marks, stall.Mark{What: "the chain of hashes", At: uint64(books.Chained), Idle: books.Chained >= books.Verified})
	}
	return marks
}

// timeCommits is called at each of a leader's ticks.
func (l *leader) timeCommits() {
	v := &l.vitals
	if v.overdue <<= 1; v.overdue == 0 {
		v.longestCommit = 0
	}
	if wait := l.commitWait(); wait >= slowCommit {
		v.overdue, v.longestCommit = v.overdue|1, max(v.longestCommit, wait)
	}
}

// commitWait is how long the oldest open entry has waited.
func (l *leader) commitWait() time.Duration {
	if len(l.proposedAts) == 0 {
		return 0
	}
	return l.env.Uptime() - l.proposedAts[0]
}

// laneProblems lists what has stopped advancing in the lane, and why.
func (l *leader) laneProblems() []string {
	marks := l.marks()
	marks[0].Cause, marks[1].Cause = l.whyNoEpochs(), l.whyUnverified()
	if control, ok := l.duties.(*controlDuties); ok {
		marks[2].Cause = control.whyUnchained()
	}
	problems := l.vitals.board.Problems(l.env.Uptime(), marks...)
	if v := &l.vitals; bits.OnesCount64(v.overdue) >= slowTicks {
		problems = append(problems, fmt.Sprintf("lane %d takes up to %v to commit; check the disks of its nodes, and the links between them",
			l.ID, v.longestCommit.Round(leaderTickEvery)))
	}
	if data, ok := l.duties.(*dataDuties); ok {
		for _, node := range data.placement.Delayed() {
			problems = append(problems, fmt.Sprintf("%s hears lane %d late or not at all; check its machine, and its links to the lane's nodes", node, l.ID))
		}
	}
	return append(problems, l.copyTroubles()...)
}

// copyTroubles names each node's first, since a full disk is that of all its copies.
func (l *leader) copyTroubles() (problems []string) {
	ids := slices.SortedFunc(maps.Keys(l.vitals.troubles), func(a, b copyID) int { return cmp.Or(cmp.Compare(a.node, b.node), a.shard-b.shard) })
	for _, id := range slices.CompactFunc(ids, func(a, b copyID) bool { return a.node == b.node }) {
		problems = append(problems, fmt.Sprintf("%s on %s: %s", l.nameShard(id.shard), id.node, l.vitals.troubles[id].cause))
	}
	return problems
}

func (l *Lane) nameShard(shard int) string {
	if l.ID == model.ControlLane {
		return "the grid"
	}
	return fmt.Sprintf("shard %d of lane %d", shard, l.ID)
}

func (l *leader) whyNoEpochs() string {
	data, isData := l.duties.(*dataDuties)
	switch waiting := l.waiting(); {
	case waiting != "":
		return waiting
	case l.commitWait() >= slowCommit:
		return "a majority of its replicas do not save its entries; check their disks, and the links between them"
	case !isData:
		return "its leader seals no epoch; check the clocks and the disks of its nodes"
	default:
		return fmt.Sprintf("no %d grids send it the same marker for epoch %d; check lane 0 and its grids, and the links to its nodes",
			l.quorum(model.ControlLane), data.markers.taken+1)
	}
}

// whyUnverified describes the copies of the shard that has come least far.
func (l *leader) whyUnverified() string {
	shard := 0
	for i, s := range l.verifier.shards {
		if s.Agreed < l.verifier.shards[shard].Agreed {
			shard = i
		}
	}
	agreed, nodes := l.verifier.shards[shard], gridHosts(l.Topology)
	if data, ok := l.duties.(*dataDuties); ok {
		nodes = data.placement.Workers[shard]
	}
	switch {
	case agreed.Agreed > l.ledger.Verified:
		return "its copies agree, but the lane does not commit their digests"
	case agreed.Disputed != nil:
		return fmt.Sprintf("the copies of %s disagree", l.nameShard(shard))
	case len(nodes) < l.quorum(l.ID):
		return fmt.Sprintf("%s needs two workers, and %d reach the lane", l.nameShard(shard), len(nodes))
	}
	var copies []string
	for _, node := range nodes {
		if run := agreed.Find(node); run == nil {
			copies = append(copies, fmt.Sprintf("%s has not started it, or is not heard", node))
		} else {
			copies = append(copies, fmt.Sprintf("%s is at epoch %d", node, run.At))
		}
	}
	return fmt.Sprintf("%s is behind epoch %d: %s", l.nameShard(shard), l.ledger.Seal.Epoch, strings.Join(copies, ", and "))
}

// whyUnchained names the data lanes that the next hash waits for.
func (c *controlDuties) whyUnchained() string {
	var causes []string
	next := uint64(c.ledger.Chained) + 1
	for lane := 1; lane < len(c.topology.Lanes); lane++ {
		switch r := c.report(lane); {
		case c.topology.Lanes[lane].AfterEpoch >= next:
		case r == nil || c.env.Uptime()-c.reports[lane].at > crewLife:
			causes = append(causes, fmt.Sprintf("lane %d sends no reports", lane))
		case r.Settled < next:
			causes = append(causes, fmt.Sprintf("lane %d has not verified epoch %d, or its workers cannot get what their cells sent in it saved", lane, next))
		case r.First > next:
			causes = append(causes, fmt.Sprintf("lane %d has dropped its digests before epoch %d, as if it came from another history", lane, r.First))
		case c.ledger.Seal.Settled >= model.Epoch(next) && r.First+uint64(len(r.Balances)) <= next:
			causes = append(causes, fmt.Sprintf("lane %d has yet to take the marker that settles epoch %d", lane, next))
		}
	}
	if len(causes) > mostNamed {
		causes = append(causes[:mostNamed], fmt.Sprintf("it waits for %d more lanes", len(causes)-mostNamed))
	}
	return cmp.Or(strings.Join(causes, "; "), "lane 0 does not commit them")
}

// unheardWorkers names those that reach the control lane, and not a lane that they serve.
func (c *controlDuties) unheardWorkers() (problems []string) {
	for lane := 1; lane < len(c.topology.Lanes); lane++ {
		for _, w := range c.roster.Unheard(uint32(lane)) {
			if c.standing(w.Node, uint32(lane)) == placement.Unheard {
				problems = append(problems, fmt.Sprintf("%s runs, but lane %d does not hear it; check its links to the lane's nodes", w.Node, lane))
			}
		}
	}
	return problems
}

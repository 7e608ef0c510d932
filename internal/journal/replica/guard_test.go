package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// trustDisk takes the guard away, which leaves plain Raft.
func trustDisk(g *Group) { g.guard.fenced, g.guard.proven = true, true }

// losses are the ways in which a stopped node's disk can forget all since a backup.
var losses = map[string]func(n *simnet.Node, backup *disk.Mem){
	"wiped":       func(n *simnet.Node, _ *disk.Mem) { n.Disk().Wipe() },
	"rolled back": func(n *simnet.Node, backup *disk.Mem) { n.Disk().Restore(backup) },
}

// forgetWhileLeaderIsDown commits entries on the leader and one follower only.
// Then the leader dies, and that follower comes back without them.
func forgetWhileLeaderIsDown(c *cluster, lose func(*simnet.Node, *disk.Mem)) (leader, forgetful, behind *simnet.Node) {
	leader = c.sim.Node(c.leader(0).self)
	others := c.others(leader.ID())
	forgetful, behind = c.sim.Node(others[0]), c.sim.Node(others[1])
	backup := forgetful.Disk().Clone()
	c.sim.Isolate(behind.ID())
	c.sim.Run(time.Second)
	leader.Crash()
	forgetful.Crash()
	lose(forgetful, backup)
	c.sim.Heal()
	forgetful.Start()
	c.sim.Run(10 * time.Second)
	return leader, forgetful, behind
}

func TestWithoutTheGuardACommittedEntryIsOverwritten(t *testing.T) {
	t.Parallel()
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			c := warm(t, 1, 3)
			c.started = trustDisk
			forgetWhileLeaderIsDown(c, lose)
			if len(c.violations) == 0 || !strings.Contains(c.violations[0], "differs from the committed log") {
				t.Fatalf("violations: %.1q", c.violations)
			}
		})
	}
}

func TestStaleReplicaWaitsForTheLeader(t *testing.T) {
	t.Parallel()
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 5, func(t *testing.T, seed uint64) {
				c := warm(t, seed, 3)
				leader, forgetful, _ := forgetWhileLeaderIsDown(c, lose)
				c.check()
				h := c.host(forgetful.ID(), 0)
				if c.leader(0) != nil || h.Current() || !strings.Contains(h.Waiting(), leader.ID().String()) {
					t.Fatalf("it did not wait: %q", h.Waiting())
				}
				leader.Start()
				c.settle(2*time.Second, c.founders...)
			})
		})
	}
}

// A follower votes in a new term and forgets it. The old leader, cut off all along, must not commit with its help.
func TestForgottenTermDoesNotReviveAnOldLeader(t *testing.T) {
	t.Parallel()
	run := func(started func(*Group)) *cluster {
		c := warm(t, 1, 3)
		c.started = started
		old := c.sim.Node(c.leader(0).self)
		backups := map[model.NodeID]*disk.Mem{}
		old.Pause()
		c.sim.Isolate(old.ID())
		c.sim.Run(20 * ms)
		for _, n := range c.sim.Nodes() {
			backups[n.ID()] = n.Disk().Clone()
		}
		c.settle(time.Second, c.others(old.ID())...)
		next := c.leader(0).self
		voter := c.sim.Node(old.ID() ^ next ^ node(1) ^ node(2) ^ node(3))
		voter.Crash()
		voter.Disk().Restore(backups[voter.ID()])
		c.sim.Heal()
		c.sim.Isolate(next)
		voter.Start()
		c.sim.Run(10 * ms)
		old.Resume()
		c.sim.Run(5 * time.Second)
		return c
	}
	if c := run(trustDisk); len(c.violations) == 0 {
		t.Error("the scenario does no harm even without the guard")
	}
	c := run(func(*Group) {})
	c.sim.Heal()
	c.settle(3*time.Second, c.founders...)
}

func TestNoVoteIsCastInATermThatAForgottenOneMayBeIn(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	leader := c.leader(0)
	term, wiped, rival := leader.Term(), c.sim.Node(c.others(leader.self)[0]), c.others(leader.self)[1]
	granted := false
	c.sim.Filter = func(from, to actor.Addr, msg any) bool {
		m := raftOf(msg)
		granted = granted || from.Node == wiped.ID() && m.GetType() == int32(raftpb.MsgVoteResp) && !m.GetReject()
		return m == nil || to.Node != wiped.ID() // so that it knows of no leader
	}
	wiped.Crash()
	wiped.Disk().Wipe()
	wiped.Start()
	c.sim.Run(100 * ms)
	for _, asked := range []uint64{term, term + 1} {
		c.deliver(rival, wiped.ID(), &meshpb.RaftMessage{Type: int32(raftpb.MsgVote), Term: asked, LogTerm: term, Index: 1 << 20})
		if granted != (asked > term) {
			t.Errorf("after term %d, asked in term %d: granted is %v", term, asked, granted)
		}
	}
}

// deliver makes up a message from one node to another's replica of lane 0.
func (c *cluster) deliver(from, to model.NodeID, m *meshpb.RaftMessage) {
	c.on(to, 0, func(h *host) {
		h.Group.Receive(actor.Addr{Node: from, Port: actor.LanePort(0)},
			&meshpb.ReplicaMessage{FromRun: h.peer(from).run, ToRun: h.run, Body: &meshpb.ReplicaMessage_Raft{Raft: m}})
	})
	c.sim.Run(50 * ms)
}

func TestWipedFollowerRejoinsUnderTheSameLeader(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{2, 3, 4, 5} {
		c := warm(t, 1, replicas)
		c.sim.Run(5 * time.Second) // past the log's cache
		leader := c.leader(0)
		term, follower := leader.Term(), c.sim.Node(c.others(leader.self)[0])
		follower.Crash()
		follower.Disk().Wipe()
		follower.Start()
		c.settle(500*ms, c.founders...)
		if leader.Term() != term {
			t.Errorf("with %d replicas, it took an election", replicas)
		}
	}
}

func TestFiveReplicasRecoverOneWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 5)
	down := c.leader(0).self
	c.sim.Node(down).Crash()
	wiped := c.sim.Node(c.others(down)[0])
	wiped.Crash()
	wiped.Disk().Wipe()
	wiped.Start()
	c.settle(voteLifetime+time.Second, c.others(down)...)
}

func TestColdStartNeedsEveryReplica(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3, 5} {
		c := warm(t, 1, replicas)
		for _, n := range c.sim.Nodes() {
			n.Crash()
		}
		for _, n := range c.sim.Nodes()[1:] {
			n.Start()
		}
		if c.sim.RunUntil(10*time.Second, func() bool { return c.leader(0) != nil }) {
			t.Fatalf("%d replicas started without one", replicas)
		}
		c.sim.Node(node(1)).Start()
		c.settle(500*ms, c.founders...)
	}
}

// recoverFrom stops every node, and ends one's log as a recovery does. The nodes that start next are told of it.
func (c *cluster) recoverFrom(best model.NodeID) {
	c.cutPower()
	log, err := wal.Open(c.sim.Node(best).Disk(), wal.Options{ReserveBytes: reserveBytes})
	if err != nil {
		c.t.Fatal(err)
	}
	opening := wal.Entry{Index: log.Last(0) + 1, Members: &journalpb.Members{Voters: convert(c.founders, func(id model.NodeID) uint32 { return uint32(id) })}}
	for _, id := range c.founders {
		opening.Term = max(opening.Term, c.logs[id].State(0).Term+1)
	}
	state := log.State(0)
	state.Term, state.Vote, state.Commit = opening.Term, 0, opening.Index
	if err := errors.Join(log.Seed(&wal.Write{Entries: []wal.Entry{opening}, State: &state}), log.Close()); err != nil {
		c.t.Fatal(err)
	}
	for _, n := range c.sim.Nodes() {
		if err := errors.Join(witness.Forget(n.Disk()), n.Disk().SyncDir(".")); err != nil {
			c.t.Fatal(err)
		}
	}
	truth := c.lanes[0]
	kept := min(int(opening.Index), len(truth.chain))
	truth.chain, truth.entries, truth.leaders = truth.chain[:kept], truth.entries[:kept], map[uint64]model.NodeID{}
	c.config = func(config *Config) { config.Recovered = opening }
}

func TestARecoveredLaneGoesOnAndExposesTheReplicaThatKnewMore(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		leader, forgetful, behind := forgetWhileLeaderIsDown(c, losses["wiped"])
		// The operator gives up whatever only the old leader holds.
		c.recoverFrom(behind.ID())
		c.start(forgetful.ID(), behind.ID())
		c.settle(10*time.Second, forgetful.ID(), behind.ID())
		c.sim.Run(2 * time.Second)

		c.config = func(*Config) {}
		leader.Start()
		c.sim.Run(2 * time.Second)
		c.violations = nil // it applied its own past again before it could be told
		if err := leader.Err(); err == nil || !strings.Contains(err.Error(), "may be their only copy, so do not empty it") {
			t.Fatalf("the old leader's error: %v", err)
		}
		leader.Disk().Wipe()
		leader.Start()
		c.settle(2*time.Second, c.founders...)
	})
}

func TestARecoveredLaneWaitsForTheBestLog(t *testing.T) {
	t.Parallel()
	for name, seenFor := range map[string]time.Duration{"seen and then restarted": 1500 * ms, "never seen": 0} {
		t.Run(name, func(t *testing.T) {
			c := warm(t, 1, 3)
			c.recoverFrom(node(3))
			c.sim.Node(node(1)).Disk().Wipe()
			c.sim.Node(node(2)).Disk().Wipe()
			if seenFor > 0 {
				c.sim.Filter = func(_, _ actor.Addr, msg any) bool {
					m, _ := msg.(*meshpb.ReplicaMessage)
					return m.GetRaft() == nil
				}
				c.start(node(3))
			}
			c.start(node(1), node(2))
			c.sim.Run(seenFor)
			c.sim.Node(node(3)).Kill()
			c.sim.Filter = nil
			if c.sim.Run(10 * time.Second); c.leader(0) != nil {
				t.Fatal("two empty replicas went on alone")
			}
			c.start(node(3))
			c.settle(20*time.Second, c.founders...)
		})
	}
}

// damageNewestSegment spoils the newest segment's directory, which confirmed writes follow.
func damageNewestSegment(c *cluster, n *simnet.Node) {
	names, err := n.Disk().List(wal.Dir)
	if err != nil {
		c.t.Fatal(err)
	}
	overwrite(c, n, names[len(names)-1], 0, []byte{0xff})
}

func overwrite(c *cluster, n *simnet.Node, name string, offset int64, data []byte) {
	file, err := n.Disk().Open(wal.Dir + "/" + name)
	if err == nil {
		_, err = file.WriteAt(data, offset)
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

func TestKnownLossOfAMajorityNeedsARecovery(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replicas int
		lose     func(*cluster, *simnet.Node)
	}{
		"sole replica damaged": {1, damageNewestSegment},
		"two of three damaged": {3, damageNewestSegment},
		"two of three wiped":   {3, func(_ *cluster, n *simnet.Node) { n.Disk().Wipe() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := warm(t, 1, test.replicas)
			for i, n := range c.sim.Nodes() {
				if n.Crash(); i < 2 {
					test.lose(c, n)
				}
				n.Start()
			}
			c.sim.Run(10 * time.Second)
			if reason := c.host(node(1), 0).Waiting(); c.leader(0) != nil || !strings.Contains(reason, "empty or damaged") {
				t.Fatalf("it did not refuse: %q", reason)
			}
			c.recoverFrom(node(test.replicas))
			c.start(c.founders...)
			if !c.sim.RunUntil(10*time.Second, func() bool { return c.leader(0) != nil }) {
				t.Fatal("the recovery did not help")
			}
		})
	}
}

func TestOnlyWellFormedMessagesFromJournalNodesCount(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	leader := c.leader(0)
	term, from := leader.Term(), c.others(leader.self)[0]
	deliver := func(sender model.NodeID, m *meshpb.RaftMessage) { c.deliver(sender, leader.self, m) }
	const app, appResp, snap, heartbeat, checkQuorum = 3, 4, 7, 8, 12
	deliver(model.NodeOf(model.Worker, 1), &meshpb.RaftMessage{Type: heartbeat, Term: term + 1})
	deliver(from, &meshpb.RaftMessage{Type: checkQuorum, Term: term + 1})
	deliver(from, &meshpb.RaftMessage{Type: snap, Term: term + 1})
	deliver(from, &meshpb.RaftMessage{Type: heartbeat, Term: term + 1, Commit: 1 << 40})
	deliver(from, &meshpb.RaftMessage{Type: appResp, Term: term, Index: 1 << 40})
	deliver(from, &meshpb.RaftMessage{Type: app, Term: term + 1, Entries: []*meshpb.RaftEntry{{Index: 9, Term: 1}}})
	if c.settle(time.Second, c.founders...); leader.Term() != term {
		t.Fatal("a bad message ended the term")
	}
	if deliver(from, &meshpb.RaftMessage{Type: heartbeat, Term: term + 1}); leader.Term() == term {
		t.Fatal("a good message had no effect either")
	}
}

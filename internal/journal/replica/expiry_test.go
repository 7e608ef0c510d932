package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A candidate of five has one vote when it stops running. That voter forgets, and starts again without the candidate. Only then does
// a second voter get the request.
func TestAVoteDoesNotOutliveItsVotersRestart(t *testing.T) {
	t.Parallel()
	const stopped = 2 * voteLifetime
	for name, test := range map[string]struct {
		uptimeRuns bool
	}{
		"the candidate is paused":       {uptimeRuns: true},
		"the candidate's machine slept": {},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(t *testing.T, seed uint64) {
				c := warm(t, seed, 5)
				p := &play{cluster: c, backups: c.backUp(), befall: losses["rolled back"]}
				leader, others := c.leader(0).self, c.others(c.leader(0).self)
				candidate, voter, late := others[0], others[1], others[2]
				var request *meshpb.ReplicaMessage
				c.sim.Run(quietBeat)
				c.pace = 0
				c.sim.Run(quietBeat)
				p.candidate = candidate
				p.link(among(candidate, voter), among(candidate, late), among(leader, others[3]))
				c.sim.Filter = func(from, to actor.Addr, msg any) bool {
					if raftpb.MessageType(raftOf(msg).GetType()) == raftpb.MsgVote && to.Node == late {
						request = proto.CloneOf(direct(msg))
						return false
					}
					return p.passes(from, to, msg)
				}
				p.pause(leader)
				term, standing := c.host(voter, 0).Term(), c.host(candidate, 0)
				c.await(3*time.Second, "a vote", func() bool { return c.host(voter, 0).Term() > term })
				c.sim.Run(20 * ms)
				c.sim.Node(candidate).Pause()
				p.candidate = 0
				p.link(c.others(candidate))
				c.sim.Node(leader).Resume()
				p.restart(voter)
				c.sim.Run(stopped)
				if h := c.host(voter, 0); !h.guard.proven || h.Term() != term {
					t.Fatalf("the voter has not forgotten its vote: term %d, %s", h.Term(), h.Waiting())
				}

				// The candidate's timers have yet to fire when the vote comes.
				if !test.uptimeRuns {
					standing.vote.standingSince += stopped
					c.sim.Node(candidate).Sleep(stopped)
				}
				var vote *meshpb.ReplicaMessage
				c.sim.Filter = func(from, to actor.Addr, msg any) bool {
					if m := raftOf(msg); raftpb.MessageType(m.GetType()) == raftpb.MsgVoteResp && !m.GetReject() {
						vote = proto.CloneOf(direct(msg))
					}
					return false
				}
				c.on(late, 0, func(h *host) {
					h.forgetLeader()
					h.Group.Receive(actor.Addr{Node: candidate, Port: actor.LanePort(0)}, request)
				})
				if c.sim.Run(20 * ms); vote == nil {
					t.Fatal("the second voter does not vote")
				}
				if standing.now = standing.vote.standingSince + 40*ms; test.uptimeRuns {
					standing.now += stopped
				}
				standing.receive(standing.peer(late), vote)
				if standing.role != raft.StateCandidate {
					t.Errorf("the candidate is now in %v", standing.role)
				}
			})
		})
	}
}

package hop

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// A follower that has just restarted, or found its leader again, has been told of no way.
func TestAnAgentsAnswerGoesBackTheWayThatTheQuestionCame(t *testing.T) {
	at := func(role model.Role, number int) actor.Addr {
		return actor.Addr{Node: model.NodeOf(role, number), Port: actor.PortMain}
	}
	agent, atLeader, atFollower := at(model.Agent, 1), actortest.NewEnv(at(model.Journal, 1)), actortest.NewEnv(at(model.Journal, 2))
	leader, follower := &Env{Env: atLeader}, &Env{Env: atFollower}
	leader.Set(Way{Agent: agent.Node, Leader: leader.Self().Node, Via: follower.Self().Node})
	leader.Send(agent, &meshpb.Replies{Probe: true})
	follower.Take(leader.Self(), actortest.Take[*meshpb.Forwarded](atLeader)[0])

	follower.PassToAll(agent, &meshpb.RepliesTaken{Hole: true})
	passed := actortest.Take[*meshpb.Forwarded](atFollower)
	if len(passed) != 1 {
		t.Fatalf("the follower passed on %v", passed)
	}
	from, msg := leader.Take(follower.Self(), passed[0])
	if answer, _ := msg.(*meshpb.RepliesTaken); from != agent || !answer.GetHole() {
		t.Errorf("the leader got %v from %v", msg, from)
	}
}

package overview

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestALaneIsNotCalledLeaderlessForASlowAnswer(t *testing.T) {
	lane := &reprisev1.LaneStatus{Lane: 2, WantedReplicas: []string{"journal-1", "journal-2", "journal-3"}}
	const down = "down"
	for want, leaders := range map[string][]string{
		"is led by journal-3, which has not answered journal-1 in time": {"journal-3", "", "journal-3"},
		"though most of its replicas answer":                            {"journal-3", "journal-3", down},
		"check the journal nodes and the network between them":          {"", down, down},
		"can reach in time": nil,
	} {
		var nodes []*reprisev1.NodeStatus
		for i, leader := range leaders {
			nodes = append(nodes, &reprisev1.NodeStatus{Node: lane.WantedReplicas[i], Up: leader != down, Replicas: []*reprisev1.LocalReplica{{Lane: 2, Leader: leader}}})
		}
		if got := Unanswered(lane, nodes, model.NodeOf(model.Journal, 1)); !strings.HasSuffix(got, want) {
			t.Errorf("where the replicas follow %q, the problem is %q", leaders, got)
		}
	}
}

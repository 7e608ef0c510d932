package floor

import (
	"errors"
	"reflect"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestALayoutHasTheVotersAndCopiesOfEachDataLane(t *testing.T) {
	status := &reprisev1.GetClusterResponse{Lanes: []*reprisev1.LaneStatus{{Leader: "j1"}, {
		Lane: 1, Leader: "j2", Replicas: []*reprisev1.ReplicaStatus{{Node: "j1"}, {Node: "j2"}, {Node: "j3"}, {Node: "j4", Learner: true}},
		Shards: []*reprisev1.ShardStatus{{Workers: []string{"w1", "w2", "w3"}}, {Workers: []string{"w4"}}},
	}}}
	got, err := LayoutOf(status, []string{"j1", "j4"}, func(node string) (string, error) { return node + ":1", nil })
	want := Layout{[]Lane{{"j2:1", []string{"j1:1", "j3:1"}, [][]string{{"w1:1", "w2:1", "w3:1"}}}}, []string{"j1:1", "j4:1"}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the layout is %v: %v", got, err)
	}
	missing := errors.New("no station")
	if _, err := LayoutOf(status, []string{"j1"}, func(string) (string, error) { return "", missing }); !errors.Is(err, missing) {
		t.Errorf("without stations, the error is %v", err)
	}
}

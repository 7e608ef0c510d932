package agent

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestALateAttemptToControlADeviceUndoesNothing(t *testing.T) {
	var order controlOrder
	var passed []string
	for _, request := range []*reprisev1.ControlDeviceRequest{
		{Target: "p/0", Action: "restore", SeenEpoch: 9},
		{Target: "p/0", Action: "fail", SeenEpoch: 5},
		{Target: "p/1", Action: "fail", SeenEpoch: 5},
		{Target: "p", Action: "set", SeenEpoch: 9, Settings: map[string]float64{"a": 1}},
		{Target: "p/1", Action: "set", SeenEpoch: 5, Settings: map[string]float64{"a": 2, "b": 3}},
		{Target: "p", Action: "fail", SeenEpoch: 7},
	} {
		if err := order.controlAmong([]*device{{name: "p/0"}, {name: "p/1"}}, request, func(r *reprisev1.ControlDeviceRequest) error {
			passed = append(passed, fmt.Sprint(r.Action, " ", r.Target, r.Settings))
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	if got, want := fmt.Sprint(passed), "[restore p/0map[] fail p/1map[] set pmap[a:1] set p/1map[b:3] fail p/1map[]]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

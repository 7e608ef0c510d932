package agent

import (
	"errors"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/versions"
)

func TestALateAttemptToControlADeviceUndoesNothing(t *testing.T) {
	for _, c := range []struct {
		late, later [2]string
		applies     bool
	}{
		{[2]string{"p/0", "fail"}, [2]string{"p/0", "restore"}, false},
		{[2]string{"p", "fail"}, [2]string{"p/0", "restore"}, false},
		{[2]string{"p/1", "set"}, [2]string{"p", "set"}, false},
		{[2]string{"p/1", "fail"}, [2]string{"p/10", "restore"}, true},
		{[2]string{"p/0", "set"}, [2]string{"p/0", "fail"}, true},
	} {
		table, applied := new(versions.Table), 0
		ask := func(what [2]string) *reprisev1.ControlDeviceRequest {
			request := &reprisev1.ControlDeviceRequest{Target: what[0], Action: what[1]}
			request.Replaces = change(table, request, nil).Standing.Version
			return request
		}
		send := func(request *reprisev1.ControlDeviceRequest) (confirmed bool) {
			answer := change(table, request, func() error { applied++; return nil })
			return slices.Contains(answer.Standing.Marks, versions.Mark(request.Replaces, request))
		}
		late, later := ask(c.late), ask(c.later)
		if refusal := change(table, later, func() error { return errors.New("no") }); refusal.Error != "no" {
			t.Errorf("%v: the driver's refusal became %v", c, refusal)
		}
		if !send(later) || send(late) != c.applies || send(late) != c.applies || !send(later) || applied != map[bool]int{false: 1, true: 2}[c.applies] {
			t.Errorf("%v: a verdict is wrong, or %d changes are too many", c, applied)
		}
	}
}

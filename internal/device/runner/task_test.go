package runner

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

func TestAnInputOfNoneIsRefused(t *testing.T) {
	request := func(inputs string) (Request, error) {
		payload := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: `{"program": "", "shots": 3, "inputs": ` + inputs + `}`}}
		return (&Task{Command: &agent.Command{Payload: payload}}).Request()
	}
	if r, err := request(`{"phi": 0.5}`); err != nil || r.Inputs.Fixed["phi"] != 0.5 || r.Shots != 3 {
		t.Errorf("a number gave %v and %v", r, err)
	}
	if _, err := request(`{"phi": 0.5, "theta": null}`); err == nil || !strings.Contains(err.Error(), `"theta" is None`) {
		t.Errorf("None gave %v", err)
	}
}

package runner

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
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

func TestATimedCommandStatesItsTimeWithoutTheAgentsPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payload := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: `{"program": "", "shots": 1, "timed": true}`}}
		task := newTask(0, &agent.Command{Payload: payload, Window: &agent.Window{End: model.Time(time.Minute)}}, nil)
		time.Sleep(time.Second / 5) // It waits for its device.
		if _, err := task.Request(); err != nil {
			t.Fatal(err)
		}
		var heard statements
		poll := func(times int) {
			for range times {
				time.Sleep(PollInterval)
				task.report(&heard, new([]byte), func(*answer) {})
			}
		}
		if poll(250); len(heard.seconds) != 2 {
			t.Errorf("in a quarter of a second, it stated %v", heard.seconds)
		}
		time.Sleep(5 * time.Second)
		poll(21)
		task.Answer(model.FlagLast, 0, nil)
		if poll(200); !slices.Equal(heard.seconds, []float64{0.1, 0.1, 0.07}) {
			t.Errorf("in all, it stated %v", heard.seconds)
		}
	})
}

type statements struct {
	agent.Reporter
	seconds []float64
}

func (s *statements) Answer(_ *agent.Command, result *agent.Result) {
	var stated map[string]float64
	if json.Unmarshal(result.Payload, &stated) == nil {
		s.seconds = append(s.seconds, stated["device_seconds"])
	}
}

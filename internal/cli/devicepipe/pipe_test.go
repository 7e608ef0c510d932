package devicepipe

import (
	"encoding/json"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/runner"
	"github.com/reprise-grid/reprise/internal/node"
)

func TestOnlyAnAnswerToNoCallBreaksThePipe(t *testing.T) {
	answers := make(chan answer, 2)
	p := &pipe{lastID: 1, open: map[uint64]*awaited{1: {each: answers}}}
	late := `{"id": 1, "done": true} {"id": 1, "shot": {"bits": "0"}}`
	if err := p.read(json.NewDecoder(strings.NewReader(late))); err != nil || len(answers) != 1 {
		t.Errorf("a shot after its run's end gave %v, and %d answers", err, len(answers))
	}
	if err := p.read(json.NewDecoder(strings.NewReader(`{"id": 2, "done": true}`))); err == nil {
		t.Error("an answer to a call that was never made was accepted")
	}
}

func TestADeviceThatHasReturnedIsNotStoppedAndAllOfItsLinesAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent strings.Builder
		closed, slow := make(chan struct{}), make(chan struct{})
		p := &pipe{closed: closed, out: json.NewEncoder(&sent), open: map[uint64]*awaited{}}
		d, window := runner.New("lab", []*reprisev1.Device{{}}), &agent.Window{End: model.Time(time.Minute)}
		defer d.Close()
		shots, err := 0, io.ErrNoProgress
		d.Launch(0, &agent.Command{Window: window}, func(task *runner.Task) {
			_, err = p.ask(task.Work(), call{Call: "run", command: new(command)}, func(answer) { <-slow; shots++ })
		})
		write := func(lines string) {
			synctest.Wait()
			if err := p.read(json.NewDecoder(strings.NewReader(lines))); err != nil {
				t.Error(err)
			}
			synctest.Wait()
		}
		write(`{"id": 1, "returned": true}`)
		d.Release(0, window)
		write(strings.Repeat(`{"id": 1, "shot": {}}`, 50) + `{"id": 1, "done": true}`)
		close(closed)
		close(slow)
		if synctest.Wait(); err != nil || shots != 50 || strings.Contains(sent.String(), "cancel") {
			t.Errorf("the run ended with %v after %d of 50 shots, and was sent %s", err, shots, &sent)
		}
	})
}

func TestAnAbandonedRunKeepsItsDeviceUntilAStoppedAgentHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopping := make(chan struct{})
		p := &pipe{stopping: stopping, out: json.NewEncoder(io.Discard), open: map[uint64]*awaited{}}
		d, window := runner.New("lab", []*reprisev1.Device{{}}), &agent.Window{End: model.Time(time.Minute)}
		var err error
		d.Launch(0, &agent.Command{Window: window}, func(task *runner.Task) {
			_, err = p.ask(task.Work(), call{Call: "run", command: new(command)}, nil)
		})
		synctest.Wait()
		d.Release(0, window)
		close(stopping)
		if synctest.Wait(); !d.Occupied(0) {
			t.Error("the device counts as idle, though its run has not returned")
		}
		if d.Close(); !errors.Is(err, node.ErrDevicesLost) {
			t.Errorf("the run ended with %v", err)
		}
	})
}

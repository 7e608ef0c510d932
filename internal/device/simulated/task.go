package simulated

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/runner"
)

// task is one command on a simulator.
type task struct {
	*runner.Task
	settings settings
	random   *rand.Rand

	wanted      int
	firstShot   time.Time
	paceChecked bool
}

func (t *task) answerValue(flags model.Flags, key int, value any) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if t.random.Float64() < t.settings.noisyShare {
		flags |= model.FlagNoisy
	}
	t.Answer(flags|model.FlagJSON, key, payload)
	return nil
}

// run gives the command its outcome, unless it is abandoned first.
func (t *task) run() {
	t.SetSettings(t.settings.json())
	if t.random.Float64() < t.settings.timeoutShare {
		t.Sleep(seconds(t.settings.timeoutSeconds))
		t.Answer(model.FlagLast|model.FlagTimeout, 0, nil)
		return
	}
	value, err := t.execute()
	if err == nil {
		t.Sleep(t.ahead())
		err = t.answerValue(model.FlagLast, 0, value)
	}
	if err != nil {
		t.Fail(err)
	}
}

// finishShot keeps the simulator from outrunning the device that it stands
// for, and streams the shot's value unless that is nil.
func (t *task) finishShot(streamed any) error {
	shot := int(t.Shots.Add(1)) - 1
	if ahead := t.ahead(); ahead >= runner.PollInterval {
		t.Sleep(ahead)
	}
	if streamed == nil {
		return cmp.Or(t.Context().Err(), t.checkPace())
	}
	return cmp.Or(t.answerValue(0, shot, streamed), t.Context().Err())
}

// ahead is how much longer the shots so far would have taken on the device.
func (t *task) ahead() time.Duration {
	return seconds(float64(t.Shots.Load())*t.settings.shotSeconds) - t.Elapsed()
}

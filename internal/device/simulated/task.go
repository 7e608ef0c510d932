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

	// wanted is the shots of each row. Of all rows', so many are taken, and the clock is read again at nextLook.
	wanted, taken, nextLook int
	firstShot               time.Time
	paceChecked             bool
}

func (t *task) answerValue(flags model.Flags, key int, value any) error {
	payload, err := json.Marshal(value)
	if err == nil {
		t.answer(flags, key, payload)
	}
	return err
}

func (t *task) answer(flags model.Flags, key int, payload []byte) {
	if t.random.Float64() < t.settings.noisyShare {
		flags |= model.FlagNoisy
	}
	t.Answer(flags|model.FlagJSON, key, payload)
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
		t.SleepExactly(t.ahead())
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
	if t.taken++; t.taken < t.nextLook && streamed == nil && shot > 0 {
		return nil
	}
	t.keepPace()
	if streamed == nil {
		return cmp.Or(t.Context().Err(), t.checkPace())
	}
	return cmp.Or(t.answerValue(0, shot, streamed), t.Context().Err())
}

// keepPace sleeps while the simulator is ahead. Reading the clock costs more than a small circuit's shot, so quick shots share a look.
func (t *task) keepPace() {
	if ahead := t.ahead(); ahead >= runner.PollInterval {
		t.SleepExactly(ahead)
	}
	const lookEvery, mostUnlooked = 100 * time.Microsecond, 64
	each := max(t.Elapsed()/time.Duration(t.taken), seconds(t.settings.shotSeconds), 1)
	t.nextLook = t.taken + int(min(lookEvery/each, mostUnlooked))
}

// ahead is how much longer the shots so far would have taken on the device.
func (t *task) ahead() time.Duration {
	return seconds(float64(t.taken)*t.settings.shotSeconds) - t.Elapsed()
}

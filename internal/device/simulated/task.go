package simulated

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

// maxUnreported bounds the answers that wait for a poll. A command that
// streams faster than the journal takes them is held back.
const maxUnreported = 4096

// task is one command, running on its own goroutine.
type task struct {
	command  *agent.Command
	device   *reprisev1.Device
	settings settings
	// announces says that the settings are news to the command's window.
	announces bool
	random    *rand.Rand
	ctx       context.Context
	cancel    context.CancelFunc

	// The task began at startAt on the agent's clock, and at began on the monotonic one.
	startAt model.Time
	began   time.Time
	shots   atomic.Int64 // finished so far

	// whole says that the shots are not streamed, and so are lost unless all that are wanted finish.
	whole       atomic.Bool
	wanted      int
	firstShot   time.Time
	paceChecked bool

	// An answer gets its time and joins the queue in one step. Otherwise a poll
	// could miss an answer older than itself, and the window close without it.
	mu      sync.Mutex
	answers []agent.Result
}

func newTask(now model.Time, command *agent.Command, dev *device) *task {
	ctx, cancel := context.WithCancel(context.Background())
	return &task{
		command: command, device: dev.description, settings: dev.settings, random: newRandom(),
		ctx: ctx, cancel: cancel, startAt: now, began: time.Now(),
	}
}

// report hands over the answers so far, and says whether they included the outcome.
func (t *task) report(report agent.Reporter) (finished bool) {
	t.mu.Lock()
	answers := t.answers
	t.answers = nil
	t.mu.Unlock()
	if t.announces && len(answers) > 0 {
		t.announces = false
		report.Settings(t.command.Window, t.settings.json())
	}
	for i := range answers {
		report.Answer(t.command, &answers[i])
		finished = answers[i].Flags&model.FlagLast != 0
	}
	return finished
}

// answer queues a result, and returns how many are waiting.
func (t *task) answer(flags model.Flags, key int, payload []byte) (waiting int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() == nil {
		at := t.startAt + model.Time(time.Since(t.began))
		t.answers = append(t.answers, agent.Result{At: at, Flags: flags, Key: uint64(key), Payload: payload})
	}
	return len(t.answers)
}

// finishAt stops a command, and fails it unless it has an answer from before that time.
func (t *task) finishAt(at model.Time, err error) {
	t.cancel()
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.ContainsFunc(t.answers, func(answer agent.Result) bool { return answer.At <= at }) {
		t.answers = []agent.Result{{At: at, Flags: model.FlagLast | model.FlagError, Payload: []byte(err.Error())}}
	}
}

func (t *task) answerValue(flags model.Flags, key int, value any) (waiting int, err error) {
	payload, err := json.Marshal(value)
	if err != nil {
		return 0, err
	}
	if t.random.Float64() < t.settings.noisyShare {
		flags |= model.FlagNoisy
	}
	return t.answer(flags|model.FlagJSON, key, payload), nil
}

// run gives the command its outcome, unless it is abandoned first.
func (t *task) run() {
	if t.random.Float64() < t.settings.timeoutShare {
		t.sleep(seconds(t.settings.timeoutSeconds))
		t.answer(model.FlagLast|model.FlagTimeout, 0, nil)
		return
	}
	value, err := t.execute()
	if err == nil {
		t.sleep(t.ahead())
		_, err = t.answerValue(model.FlagLast, 0, value)
	}
	if err != nil {
		t.answer(model.FlagLast|model.FlagError, 0, []byte(err.Error()))
	}
}

// finishShot keeps the simulator from outrunning the device that it stands
// for, and streams the shot's value unless that is nil.
func (t *task) finishShot(streamed any) error {
	shot := int(t.shots.Add(1)) - 1
	if ahead := t.ahead(); ahead >= time.Duration(pollInterval) {
		t.sleep(ahead)
	}
	if streamed == nil {
		return cmp.Or(t.ctx.Err(), t.checkPace())
	}
	waiting, err := t.answerValue(0, shot, streamed)
	if err != nil {
		return err
	}
	for ; waiting >= maxUnreported && t.ctx.Err() == nil; waiting = t.waiting() {
		t.sleep(time.Duration(pollInterval))
	}
	return t.ctx.Err()
}

func (t *task) waiting() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.answers)
}

// ahead is how much longer the shots so far would have taken on the device.
func (t *task) ahead() time.Duration {
	return seconds(float64(t.shots.Load())*t.settings.shotSeconds) - time.Since(t.began)
}

func (t *task) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-t.ctx.Done():
	}
}

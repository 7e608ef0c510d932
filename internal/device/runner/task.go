package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/qasm"
)

// maxUnreported bounds the answers that wait for a poll. A command that
// streams faster than the journal takes them is held back.
const maxUnreported = 4096

// Task is one command, running on its own goroutine.
type Task struct {
	Command *agent.Command
	Device  *reprisev1.Device
	// Shots counts those that have finished. A device that cannot tell sets it to -1.
	Shots atomic.Int64
	// Whole says that the shots are lost unless all that are wanted finish.
	Whole atomic.Bool

	// Answers count until cancel ends ctx. The device is to work until that, or stop, ends work.
	ctx, work    context.Context
	cancel, stop context.CancelFunc
	// The task began at startAt on the agent's clock, and at began on the monotonic one.
	startAt model.Time
	began   time.Time
	// waited is how long the command before kept the device, or -1 while it still does.
	waited atomic.Int64
	// end is the window's, which the agent's thread may change.
	end model.Time
	// length is the whole window's.
	length time.Duration
	// The agent's pulse beats at each poll.
	agentPulse, devicePulse pulse

	// An answer gets its time and joins the queue in one step. Otherwise a poll
	// could miss an answer older than itself, and the window close without it.
	mu       sync.Mutex
	answers  []agent.Result
	settings []byte
}

// Request is the JSON that a program's run() sends.
type Request struct {
	Program json.RawMessage    `json:"program"`
	Shots   int                `json:"shots"`
	Inputs  map[string]float64 `json:"inputs"`
	Stream  bool               `json:"stream"`
}

func newTask(now model.Time, command *agent.Command, device *reprisev1.Device) *Task {
	window := command.Window
	t := &Task{
		Command: command, Device: device,
		startAt: now, began: time.Now(), end: window.End, length: time.Duration(window.End - window.Start),
	}
	t.ctx, t.cancel = context.WithCancel(context.WithValue(context.Background(), devicePulseKey{}, &t.devicePulse))
	t.work, t.stop = context.WithCancel(t.ctx)
	t.agentPulse.patience = min(pulsePatience, t.length/4)
	t.devicePulse.patience = t.agentPulse.patience
	t.agentPulse.beat()
	t.waited.Store(-1)
	return t
}

// DecodeStrictly reads JSON, and refuses keys that it does not know.
func DecodeStrictly(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

// Request decodes the command.
func (t *Task) Request() (r Request, err error) {
	var decoded struct {
		Request
		// A plain float would take null for 0.
		Inputs map[string]*float64 `json:"inputs"`
	}
	if err := DecodeStrictly([]byte(t.Command.Payload.GetJson()), &decoded); err != nil {
		return r, fmt.Errorf("a command is a JSON object with program, shots, inputs and stream: %w", err)
	}
	r = decoded.Request
	r.Inputs = make(map[string]float64, len(decoded.Inputs))
	for _, name := range slices.Sorted(maps.Keys(decoded.Inputs)) {
		if decoded.Inputs[name] == nil {
			return r, fmt.Errorf("input %.100q is None; give a number", name)
		}
		r.Inputs[name] = *decoded.Inputs[name]
	}
	return r, nil
}

// Circuit parses the program of a command to a quantum device.
func (r Request) Circuit() (*qasm.Program, error) {
	var source string
	if json.Unmarshal(r.Program, &source) != nil {
		return nil, errors.New("a quantum device's program is OpenQASM text")
	}
	return qasm.Parse(source)
}

// Context ends when the command is abandoned.
func (t *Task) Context() context.Context { return t.ctx }

// Work ends then too, or sooner if the command is asked to stop while its outcome is still wanted.
func (t *Task) Work() context.Context { return t.work }

// Elapsed is the time since the agent started the command.
func (t *Task) Elapsed() time.Duration { return time.Since(t.began) }

// Left is the time until the window ends, unless it is cut short.
func (t *Task) Left() time.Duration { return time.Duration(t.end-t.startAt) - t.Elapsed() }

// WindowLength is that of the whole window.
func (t *Task) WindowLength() time.Duration { return t.length }

// SetSettings states, as JSON, those under which the command runs. They are journaled if they are news to its window.
func (t *Task) SetSettings(json []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.settings = json
}

// report hands over the answers so far, and returns the outcome if they included it.
func (t *Task) report(report agent.Reporter, announced *[]byte) (outcome *agent.Result) {
	t.mu.Lock()
	answers, settings := t.answers, t.settings
	t.answers = nil
	t.mu.Unlock()
	if len(answers) > 0 && settings != nil && !bytes.Equal(settings, *announced) {
		*announced = settings
		report.Settings(t.Command.Window, settings)
	}
	for i := range answers {
		if report.Answer(t.Command, &answers[i]); answers[i].Flags&model.FlagLast != 0 {
			outcome = &answers[i]
		}
	}
	return outcome
}

// Answer queues a result. Unless that is the outcome, it then waits while too many are queued.
func (t *Task) Answer(flags model.Flags, key int, payload []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() == nil {
		at := t.startAt + model.Time(t.Elapsed())
		t.answers = append(t.answers, agent.Result{At: at, Flags: flags, Key: uint64(key), Payload: payload})
	}
	for flags&model.FlagLast == 0 && len(t.answers) >= maxUnreported && t.ctx.Err() == nil {
		t.mu.Unlock()
		t.Sleep(PollInterval)
		t.mu.Lock()
	}
}

// Fail gives the command an error as its outcome.
func (t *Task) Fail(err error) { t.Answer(model.FlagLast|model.FlagError, 0, []byte(err.Error())) }

// finishAt stops a command, and fails it unless it has an answer from before that time.
func (t *Task) finishAt(at model.Time, err error) {
	t.cancel()
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.ContainsFunc(t.answers, func(answer agent.Result) bool { return answer.At <= at }) {
		t.answers = []agent.Result{{At: at, Flags: model.FlagLast | model.FlagError, Payload: []byte(err.Error())}}
	}
}

// Sleep returns early if the command is abandoned.
func (t *Task) Sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-t.ctx.Done():
	}
}

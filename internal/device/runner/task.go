package runner

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

// These bound the answers that wait for a poll. A command that
// streams faster than the journal takes them is held back.
const maxUnreported, maxUnreportedBytes = 4096, 64 << 20

// Task is one command, and any that are begun with it, running on a goroutine of its own.
type Task struct {
	// Command is the present one. It changes under mu.
	Command *agent.Command
	window  *agent.Window
	Device  *reprisev1.Device
	// Shots counts those that have finished. A device that cannot tell sets it to -1.
	Shots atomic.Int64
	// Whole says that the shots are lost unless all that are wanted finish.
	Whole atomic.Bool
	// rowsTogether is how many rows must all finish for any to be kept. With byRow, a sweep's rows are fitted to the window singly.
	rowsTogether atomic.Int64
	byRow        atomic.Bool
	// Shared says that other circuits are running with it, so that its length proves nothing.
	Shared atomic.Bool
	// RowsAhead says that the device has run the sweep's next row already.
	RowsAhead atomic.Bool
	// joined are the commands that were begun with the present one. Only the task's goroutine uses them.
	joined []*agent.Command
	errand atomic.Pointer[func(agent.Joiner)]

	// Answers count until cancel ends ctx. The device is to work until that, or stop, ends work.
	ctx, work    context.Context
	cancel, stop context.CancelFunc
	closing      <-chan struct{}
	// The task began at startAt on the agent's clock, and at began on the monotonic one.
	startAt model.Time
	began   time.Time
	// waited is how long the command or rows before kept the device, or -1 while it still does.
	waited atomic.Int64
	// end is the window's, which the agent's thread may change.
	end model.Time
	// length is the whole window's.
	length time.Duration
	// The agent's pulse beats at each poll.
	agentPulse, devicePulse pulse
	// newsWait adds up its waits for news.
	newsWait atomic.Int64
	// polledAt is the time of the latest poll before its window's release. Only the agent's thread uses it.
	polledAt model.Time

	// An answer gets its time and joins the queue in one step. Otherwise a poll
	// could miss an answer older than itself, and the window close without it.
	mu       sync.Mutex
	answers  []answer
	bytes    int
	settings []byte
	later    []byte
	watch    stopwatch
	// answered says that the present command has its outcome.
	answered bool
	delivery delivery
}

// answer has the settings that it was made under.
type answer struct {
	agent.Result
	settings []byte
	command  *agent.Command
	// returned says that it passes on what the device has returned.
	returned bool
}

func newTask(now model.Time, command *agent.Command, device *reprisev1.Device) *Task {
	window := command.Window
	t := &Task{
		Command: command, window: window, Device: device, polledAt: now,
		startAt: now, began: time.Now(), end: window.End, length: time.Duration(window.End - window.Start),
	}
	t.ctx, t.cancel = context.WithCancel(context.WithValue(context.Background(), taskKey{}, t))
	t.work, t.stop = context.WithCancel(t.ctx)
	t.agentPulse.patience = min(pulsePatience, t.length/4)
	t.devicePulse.patience = t.agentPulse.patience
	t.agentPulse.beat()
	t.waited.Store(-1)
	t.rowsTogether.Store(1)
	return t
}

// AwaitNews waits until the agent's news is recent enough to start work on the device, or the context ends.
func (t *Task) AwaitNews(ctx context.Context) {
	mustWait := func() bool { return ctx.Err() == nil && !t.Command.MayStart(t.startAt+model.Time(t.Elapsed())) }
	if !mustWait() {
		return
	}
	t.mu.Lock()
	if t.stopStopwatch() {
		defer t.startStopwatch()
	}
	t.mu.Unlock()
	for last := time.Now(); mustWait(); last = time.Now() {
		time.Sleep(PollInterval)
		t.newsWait.Add(int64(time.Since(last)))
	}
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

// SetLaterSettings gives the outcome, as JSON, the settings that have followed those under which the command ran.
func (t *Task) SetLaterSettings(json []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.later = json
}

// report hands over the answers so far, after each has passed through note. It reports whether the last outcome was among them.
func (t *Task) report(report agent.Reporter, announced *[]byte, note func(*answer)) (finished bool) {
	t.mu.Lock()
	t.stateTimeIfDue()
	answers := t.answers
	t.answers, t.bytes = nil, 0
	t.mu.Unlock()
	for i := range answers {
		a := &answers[i]
		if a.settings != nil && !bytes.Equal(a.settings, *announced) {
			report.Settings(t.window, a.settings)
		}
		if a.settings != nil { // Comparing a slice with itself takes no time.
			*announced = a.settings
		}
		note(a)
		report.Answer(a.command, &a.Result)
		finished = finished || a.Flags&model.FlagLast != 0 && !a.GoesOn
	}
	return finished
}

// queue adds an answer to the present command. The caller holds mu.
func (t *Task) queue(result agent.Result) {
	returned := t.delivery.isOn && result.Flags&model.FlagTimeout == 0
	if returned {
		result.At = min(result.At, t.delivery.since)
	}
	t.bytes += len(result.Payload)
	t.answers = append(t.answers, answer{result, t.settings, t.Command, returned})
}

// Answer queues a result. Unless that is the outcome, it then waits while too many are queued.
func (t *Task) Answer(flags model.Flags, key int, payload []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() == nil {
		at := t.startAt + model.Time(t.Elapsed())
		if t.answered = flags&model.FlagLast != 0; t.answered && t.stopStopwatch() {
			t.stateTime(at)
		}
		t.queue(agent.Result{At: at, Flags: flags, Key: uint64(key), Payload: payload, LaterSettings: t.later, GoesOn: t.answered && t.GoesOn()})
	}
	for flags&model.FlagLast == 0 && (len(t.answers) >= maxUnreported || t.bytes >= maxUnreportedBytes) && t.ctx.Err() == nil {
		t.mu.Unlock()
		t.Sleep(PollInterval)
		t.mu.Lock()
	}
}

// Fail gives the command an error as its outcome.
func (t *Task) Fail(err error) { t.Answer(model.FlagLast|model.FlagError, 0, []byte(err.Error())) }

// carryOut runs the present command, which has its device.
func (t *Task) carryOut(run func(*Task)) {
	defer t.failOnPanic()
	t.waited.Store(int64(t.Elapsed()))
	run(t)
}

// failOnPanic is deferred, so that no command can end the process, with every other device's command.
func (t *Task) failOnPanic() {
	if cause := recover(); cause != nil {
		slog.Error("a command panicked", "device", t.Device.GetName(), "cause", cause, "stack", string(debug.Stack()))
		t.Fail(fmt.Errorf("panic: %v", cause))
	}
}

// finishAt stops a command, and fails it unless it has an answer from before that time.
func (t *Task) finishAt(at model.Time, err error) {
	t.cancel()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stopStopwatch()
	if !slices.ContainsFunc(t.answers, func(a answer) bool { return a.At <= at }) {
		t.answers = nil
		t.queue(agent.Result{At: at, Flags: model.FlagLast | model.FlagError, Payload: []byte(err.Error())})
	}
}

// Sleep returns early if the command is abandoned.
func (t *Task) Sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-t.ctx.Done():
	}
}

// SleepExactly takes a thread for the last moment, while the command is short. An idle runtime's timers are up to a millisecond late, which is longer than a small circuit.
func (t *Task) SleepExactly(d time.Duration) {
	const coarse, short = 2 * time.Millisecond, 10 * time.Millisecond
	if d > 0 && t.Elapsed()+d > short {
		t.Sleep(d)
		return
	}
	end := time.Now().Add(d)
	if d > coarse {
		t.Sleep(d - coarse)
	}
	if left := time.Until(end); left > 0 && t.ctx.Err() == nil {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(left)))) // A signal only ends it early.
	}
	if left := time.Until(end); left > 0 {
		t.Sleep(left)
	}
}

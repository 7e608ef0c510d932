package agent

import (
	"sync/atomic"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// Driver runs a provider's devices for an agent. Its verbs follow QRMI's:
// Acquire and Release a device, Start a task, and Poll for status and results.
//
// Every call comes from the agent's one thread and must not block. All times are
// on the agent's clock, so a driver without goroutines is deterministic.
type Driver interface {
	// Describe is called once. Everywhere else, a device is its index in
	// devices. Each needs Name ("provider/name"), Domain and Size, and starts up.
	Describe() (provider string, devices []*reprisev1.Device)
	// Acquire opens a window. A device has at most one open.
	Acquire(now model.Time, window *Window)
	// Release ends the open window, on time or early. The driver abandons a
	// command that is still running in it. A window that was released for want
	// of news from the cluster is acquired again if news comes before its end, and one that was handed over by the successor's driver.
	Release(now model.Time, window *Window)
	// Start runs a command in its open window. The window's next command starts
	// only after this one has been answered with model.FlagLast.
	Start(now model.Time, command *Command)
	// Poll reports what has happened since the last call. It is called when
	// Progress.Next comes, after each of the other calls, and sometimes besides;
	// but not while the journal is too far behind to take more results.
	Poll(now model.Time, report Reporter) Progress
	// Control carries out an operator's request, or says why it cannot.
	Control(now model.Time, request *reprisev1.ControlDeviceRequest) error
}

// Listener is for a Driver that also wants to hear back from the grid.
type Listener interface {
	// Saved says that the window's next so many results are in the journal.
	Saved(now model.Time, window *Window, results int)
	// Reply hands over a program's reply to a result that had
	// model.FlagWantReply. Each comes once, and a part's come in order.
	Reply(now model.Time, reply Reply)
	// RepliesLost says that some may never come, as after a minute cut off. The jobs' logs have them.
	RepliesLost(now model.Time)
}

// Stopper is for a Driver that can tell what becomes of a command which is running when news fails. Any other's is abandoned by a Release.
type Stopper interface {
	// Stop asks for the command to end, since a successor may soon use its device. It still gets an
	// outcome: its result if it finishes all the same, and otherwise model.FlagTimeout. Its time is then refunded.
	Stop(command *Command)
}

// Waker is for a Driver that can tell when a command has ended, so that the next need not wait for a poll.
type Waker interface {
	// WakeWith gives it a function that sends the agent a Wake, from any goroutine.
	WakeWith(wake func())
}

// Wake has an agent poll its driver.
type Wake struct{}

// Joiner is a Reporter through which a driver can begin several of a window's commands as one.
type Joiner interface {
	Waiting(running *Command, most int) []*Command
	Join(running *Command, count int) bool
}

// Describer is for a Driver whose devices say what they can run.
type Describer interface {
	// Target returns a device's present description, which nobody changes afterwards, or nil.
	Target(device int) *reprisev1.DeviceTarget
}

// Examiner is for a Driver whose devices may not work when it is made.
type Examiner interface {
	// StartsDown is called once for each device. The first poll reports any such device down.
	StartsDown(device int) bool
}

// Reporter takes a driver's news. It is valid only during Poll, and copies payloads.
type Reporter interface {
	// Result reports what a free-running device produced. It returns the window
	// that held the device at result.At, or nil if the result is lost to idle time.
	Result(device int, result *Result) *Window
	// Answer reports a streamed result of a command, or with model.FlagLast, its
	// outcome. It is dropped unless result.At is inside the command's window.
	Answer(command *Command, result *Result)
	// Settings reports, as JSON, the settings or calibration under which the window's next results are
	// produced. Call it before a window's first result, and again after each change.
	Settings(window *Window, json []byte)
	// HeldUp reports that a window's command has waited, from one time to another, because the command of an earlier window had not stopped.
	HeldUp(window *Window, from, to model.Time)
	// Down reports devices that failed together, at that time, as one fault. Nobody knows for how long.
	Down(at model.Time, devices []int, reason reprisev1.Reason, detail string)
	// Outage is Down for a provider that can say more. It may also name devices that are down already.
	Outage(outage Outage)
	// Up reports devices that work again.
	Up(devices []int)
}

// Outage is a failure of devices, and what their provider knows of its end.
type Outage struct {
	At      model.Time
	Devices []int
	Reason  reprisev1.Reason
	Detail  string
	// Until is when they are expected back, or 0. Every window that starts before then is revoked at once.
	Until model.Time
	// ForGood revokes every window, however far away, and gives none back.
	ForGood bool
}

// Progress is how far a Poll got.
type Progress struct {
	// Through promises that every result produced before this time has been
	// reported. It is normally now. A driver that holds results back keeps it
	// back too, and so keeps their windows from closing.
	Through model.Time
	// Next is when to poll again, or 0 if nothing is expected. It sets the size
	// of a free-running device's batches.
	Next model.Time
	// Delivering says that a device has returned results which are yet to be reported.
	Delivering bool
}

// WakeBy brings the next poll forward to that time, unless it is 0.
func (p *Progress) WakeBy(at model.Time) {
	if at != 0 && (p.Next == 0 || at < p.Next) {
		p.Next = at
	}
}

// Window is a reservation of one device. The same pointer stands for it in
// every call, and its fields never change.
type Window struct {
	Device      int
	Cell        model.CellID
	Reservation uint64
	// Start and End are as granted. Release may come sooner.
	Start, End model.Time
	// Fence identifies the agent's incarnation. Equipment that several agents
	// can reach must refuse any fence that a later Acquire has replaced.
	Fence uint64
	// Spent says that under an earlier incarnation, a command has ended it early. Every later one must get model.NoTimeLeft too.
	Spent bool
}

// Command is one task for a device. Its window's Cell and Reservation, with its
// Number, identify it for ever.
type Command struct {
	Window *Window
	// Number counts from 1 in the window.
	Number uint64
	// Tag is the program's label, which its answers carry back.
	Tag     int64
	Payload *reprisev1.Payload
	// MayEndEarly says that the rules in force know an error that begins with model.NoTimeLeft.
	MayEndEarly bool
	// StartBy is the time from which the agent's news is too old to start it, or nil.
	StartBy *atomic.Int64
	// AfterFailure says that the command before it in its window did not succeed. It is set before Start.
	AfterFailure bool
	// Withdrawn says that it must not run, but fail with model.Withdrawn. It too is set before Start.
	Withdrawn bool

	cameAt, startedAt model.Time
	sentIn            model.Epoch
	// It has last waited for news from waitedFrom to waitedTo. Only its driver's goroutine uses waits.
	waitedFrom, waitedTo atomic.Int64
	waits                bool
	// stopped says that a Stopper has been asked to end it.
	stopped bool
}

// MayStart is for a driver that has made the command wait. It reports whether the agent's news is still
// recent enough to start it at that time, which may become true again. The time for which it says no is refunded.
// It is safe on any one goroutine.
func (c *Command) MayStart(now model.Time) bool {
	may := c.StartBy == nil || now < model.Time(c.StartBy.Load())
	if !may && !c.waits {
		c.waitedFrom.Store(int64(now))
	}
	if c.waits = !may; c.waits {
		c.waitedTo.Store(int64(now))
	}
	return may
}

// waitedIn returns how much of a span its latest wait for news has taken.
func (c *Command) waitedIn(start, end model.Time) model.Time {
	return max(0, min(end, model.Time(c.waitedTo.Load()))-max(start, model.Time(c.waitedFrom.Load())))
}

// Result is one thing that a device produced.
type Result struct {
	// At is when it was produced.
	At model.Time
	// Flags are those of a model.Item, except FlagClosed.
	Flags model.Flags
	// Key picks one of the processes that listen to the window, and their part if the job spreads its results.
	Key uint64
	// Tag labels a free-running device's result. An answer has its command's.
	Tag     int64
	Payload []byte
	// LaterSettings is for an outcome. It has, as JSON, those that the device has come to since the ones that were last reported.
	LaterSettings []byte
	// GoesOn is for an outcome. It says that the window's next command was begun with this one, after a [Joiner]'s leave.
	GoesOn bool
}

// Reply is a program's message to a device.
type Reply struct {
	// Cell and Number identify the reply.
	Cell    model.CellID
	Number  uint64
	Tag     int64
	Payload *reprisev1.Payload
}

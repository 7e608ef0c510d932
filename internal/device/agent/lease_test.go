package agent_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/runner"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func (w *world) lapses() (lapses []*journalpb.Lapse) {
	for _, control := range w.controls {
		if lapse := control.GetHeard().GetLapse(); lapse != nil {
			lapses = append(lapses, lapse)
		}
	}
	return lapses
}

func TestNothingStartsAfterTheLeaseAndTheLossIsReported(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased = true
	w.runTo(100 * ms)
	w.grant(1, 0, 200*ms, time.Minute)
	w.runTo(305 * ms)
	w.frozen = true
	w.runTo(1250 * ms)
	w.command(1, 1)
	w.runTo(1255 * ms)
	first := w.driver.running[0].Command
	w.runTo(1300 * ms)
	w.command(1, 2)
	if first.MayStart(at(1300 * ms)) {
		t.Error("a command that its driver has held back may start after the lease")
	}
	w.runTo(3295 * ms)
	w.checkStarted("1:1")
	w.frozen = false
	w.runTo(3400 * ms)
	if w.checkStarted("1:1", "1:2"); !first.MayStart(at(3400 * ms)) {
		t.Error("news has not let it start")
	}
	if lapses := w.lapses(); len(lapses) != 1 || time.Duration(lapses[0].GetOpened()[0].GetLost()).Round(100*ms) != 2*time.Second {
		t.Errorf("it reported %v", lapses)
	}
}

func TestALapseCostsAWindowWhoseCommandsNeverCameButNotOneThatRunsFreely(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased, w.driver.period = true, 10*ms
	w.grant(1, 0, 400*ms, time.Minute)
	w.grant(2, 1, 400*ms, 900*ms)
	w.runTo(305 * ms)
	w.frozen = true
	w.runTo(2 * time.Second)
	w.frozen = false
	w.runTo(2100 * ms)
	lost := map[uint64]time.Duration{}
	for _, opened := range w.lapses()[0].GetOpened() {
		lost[opened.GetId()] = time.Duration(opened.GetLost())
	}
	if len(lost) != 2 || lost[1] != 0 || lost[2] != 500*ms {
		t.Errorf("the windows lost %v", lost)
	}
}

// Its successor's start refunds the window from there.
func TestAnAgentSpeaksForAnOpenWindowAboutOnceASecond(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased = true
	w.grant(1, 0, 3*time.Second, time.Minute)
	w.runTo(9 * time.Second)
	var through []model.Time
	for _, control := range w.controls {
		if heard := control.GetHeard(); heard != nil {
			through = append(through, model.Time(heard.GetThrough()))
		}
	}
	if n := len(through); n < 4 || n > 6 || through[0] < at(4*time.Second) || through[n-1] < at(7500*ms) {
		t.Errorf("it spoke for the times through %v", through)
	}
}

func TestFarWindowsAreForgottenWhenLeasesBegin(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 5*time.Second, 6*time.Second)
	w.runTo(100 * ms)
	w.command(1, 1)
	w.runTo(205 * ms)
	w.frozen = true
	// From here on come only changes, and none names the window.
	update := &meshpb.ScheduleUpdate{Schedule: &journalpb.Schedule{Incarnation: w.schedule.Incarnation, AppliedSeq: 1, Leased: true, Confirm: w.epoch + 1}}
	for epoch := w.epoch; w.sim.Now() < 7*time.Second; epoch++ {
		w.post(&meshpb.ScheduleUpdate{Epoch: epoch + 1, Since: epoch, Time: int64(at(w.sim.Now())), Schedule: update.Schedule})
		w.sim.Run(100 * ms)
	}
	if w.checkStarted(); len(w.unapplied) != 1 {
		t.Fatalf("it sent %d confirmations", len(w.unapplied))
	}
	var sent journalpb.Control
	if err := proto.Unmarshal(w.unapplied[0].Body, &sent); err != nil || !sent.GetHeard().GetPrompt() {
		t.Errorf("it does not say that it was asked: %v, %v", &sent, err)
	}
}

// sleeper is a machine whose monotonic clock leaves out the time for which it was suspended.
type sleeper struct {
	actor.Env
	slept *time.Duration
}

func (e sleeper) Uptime() time.Duration { return e.Env.Uptime() - *e.slept }

func TestAMachineThatSleptStartsNothingUntilItKnowsTheTime(t *testing.T) {
	w, slept := newWorld(t, 1), new(time.Duration)
	lane := &journalpb.LaneConfig{Replicas: []uint32{uint32(journalNode)}}
	topology := &journalpb.Topology{Nodes: []*journalpb.JournalNode{{Id: uint32(journalNode)}}, Lanes: []*journalpb.LaneConfig{lane, lane}}
	w.node.Spawn(actor.PortMain, func(env actor.Env) actor.Actor { return agent.New(sleeper{env, slept}, topology, w.driver) })
	w.schedule.Leased = true
	w.runTo(200 * ms)
	w.tellTime(0)
	w.grant(1, 0, 300*ms, time.Minute)
	w.runTo(310 * ms)
	w.command(1, 1, 2, 3)
	w.runTo(315 * ms)
	w.node.Pause()
	w.frozen = true
	w.runTo(315*ms + time.Hour)
	// An update from before the sleep is still in its socket.
	w.post(&meshpb.ScheduleUpdate{Epoch: w.epoch + 1, Since: w.epoch, Time: int64(at(320 * ms))})
	*slept = time.Hour
	w.node.Resume()
	w.sim.Run(3 * time.Second)
	w.checkStarted("1:1")
}

func TestReleasedWindowsAreForgottenBeforeTheirEnds(t *testing.T) {
	w := newWorld(t, 1)
	heap := func() int64 {
		w.items, w.driver.polls, w.driver.acquiredAt = nil, nil, nil
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	const windows = 10_000
	before := heap()
	for id := range uint64(windows) {
		now := w.sim.Now()
		w.grant(id+1, 0, now+20*ms, now+24*time.Hour)
		w.runTo(now + 30*ms)
		w.schedule.Added = nil
		w.runTo(now + 50*ms)
	}
	if kept := heap() - before; kept > 100*windows {
		t.Errorf("it keeps %d bytes for each", kept/windows)
	}
	runtime.KeepAlive(w)
}

func TestOneJobsCommandsLeaveRoomForAnothers(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, time.Minute, time.Hour)
	other := w.window(2, 1, 200*ms, time.Hour)
	other.Cell = uint64(neighbour)
	w.schedule.Added = append(w.schedule.Added, other)
	w.runTo(100 * ms)
	large := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 1<<20-256)}}
	for number := range uint64(128) {
		w.post(&meshpb.Commands{Commands: []*meshpb.Command{{Cell: uint64(holder), Reservation: 1, Number: number + 1, Payload: large}}})
	}
	for number := range uint64(3) {
		w.post(&meshpb.Commands{Commands: []*meshpb.Command{{Cell: uint64(neighbour), Reservation: 2, Number: number + 1}}})
	}
	w.runTo(time.Second)
	w.checkStarted("2:1", "2:2", "2:3")
}

func TestTheLargestSettingsAndOutcomeFitTheirInputs(t *testing.T) {
	w := newWorld(t, 1)
	w.driver.holding = true
	w.grant(1, 0, 100*ms, time.Minute)
	w.runTo(110 * ms)
	w.command(1, 1)
	w.runTo(120 * ms)
	w.sim.Observe = func(_, _ actor.Addr, msg any) {
		if offer, ok := msg.(*meshpb.Offer); ok {
			for in := range model.Inputs(offer.Inputs) {
				if len(in.Body) > model.MaxBody {
					t.Errorf("an input has %d bytes", len(in.Body))
				}
			}
		}
	}
	w.tell(func(r agent.Reporter) {
		command := w.driver.running[0].Command
		r.Settings(command.Window, make([]byte, agent.MaxSettingsBytes))
		r.Answer(command, &agent.Result{At: at(120 * ms), Flags: model.FlagLast, Payload: make([]byte, model.MaxOutcome)})
	})
	w.sim.Run(time.Second)
	if !slices.ContainsFunc(w.items, func(item savedItem) bool { return len(item.Payload) == model.MaxOutcome }) {
		t.Error("the outcome was not saved")
	}
}

// lostBy returns what the only lapse says of the windows that were open.
func (w *world) lostBy() map[uint64]time.Duration {
	w.Helper()
	lapses, lost := w.lapses(), map[uint64]time.Duration{}
	if len(lapses) != 1 {
		w.Fatalf("it reported the lapses %v", lapses)
	}
	for _, opened := range lapses[0].GetOpened() {
		lost[opened.GetId()] = time.Duration(opened.GetLost())
	}
	return lost
}

// The lease lasts throughout. Window 2 has no commands, and so loses nothing.
func TestTimeThatAMovableWindowWaitsForNewsIsReported(t *testing.T) {
	for end, want := range map[time.Duration]time.Duration{600 * ms: 100 * ms, time.Minute: 500 * ms} {
		w := newWorld(t, 1)
		w.schedule.Leased = true
		w.grant(1, 0, 500*ms, end)
		w.grant(2, 1, 200*ms, time.Minute)
		w.schedule.Added[0].Movable = true
		w.runTo(305 * ms)
		w.command(1, 1)
		w.frozen = true
		w.runTo(995 * ms)
		w.checkStarted()
		w.frozen = false
		w.runTo(1100 * ms)
		if lost := w.lostBy(); lost[1].Round(100*ms) != want || lost[2] != 0 {
			t.Errorf("with its end at %v, the windows lost %v", end, lost)
		}
	}
}

func TestAShortWindowThatIsOverWhenItsNewsComesIsReported(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased = true
	w.runTo(305 * ms)
	w.frozen = true
	w.grant(1, 0, 360*ms, 400*ms)
	w.runTo(450 * ms)
	w.frozen = false
	w.runTo(465 * ms)
	w.schedule.Added = nil
	w.runTo(600 * ms)
	if lost := w.lostBy(); len(lost) != 0 || w.lapses()[0].GetStart() > int64(at(360*ms)) {
		t.Errorf("it reported %v", w.lapses())
	}
}

// withoutNews returns a world whose agent has started a command in a long window, and then heard nothing for ten seconds.
func withoutNews(t *testing.T) *world {
	w := newWorld(t, 1)
	w.schedule.Leased, w.driver.holding = true, true
	w.grant(1, 0, 100*ms, time.Hour)
	w.runTo(110 * ms)
	w.command(1, 1)
	w.runTo(200 * ms)
	w.frozen = true
	w.runTo(10 * time.Second)
	return w
}

func TestACommandThatWaitsInARunnerStartsOnlyOnceNewsComes(t *testing.T) {
	w, started := withoutNews(t), make(chan struct{})
	driver := runner.New("lab", []*reprisev1.Device{{Name: deviceNames[0]}})
	defer driver.Close()
	driver.Launch(at(w.sim.Now()), w.driver.running[0].Command, func(*runner.Task) { close(started) })
	select {
	case <-started:
		t.Fatal("it started on old news")
	case <-time.After(100 * ms):
	}
	// The runner's time is real, so this keeps well ahead of it.
	w.frozen = false
	w.runTo(2 * time.Minute)
	select {
	case <-started:
	case <-time.After(time.Minute):
		t.Error("it never started")
	}
}

// By then the grid may have revoked the window, and given its time to a job that a successor serves.
func TestADeviceIsLeftAloneAfterALongTimeWithoutNews(t *testing.T) {
	if w := withoutNews(t); w.driver.open[0] != nil {
		t.Error("the window is still open, and its command runs on")
	}
}

func TestAWindowGoesOnWhenNewsComesAfterItsDeviceWasLeftAlone(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased, w.driver.holding = true, true
	w.grant(1, 0, 100*ms, time.Hour)
	w.runTo(110 * ms)
	w.command(1, 1, 2)
	w.runTo(205 * ms)
	w.frozen = true
	if w.runTo(5195 * ms); w.driver.open[0] == nil {
		t.Fatal("it gave up early")
	}
	if w.runTo(5205 * ms); w.driver.open[0] != nil {
		t.Fatal("it has kept the device for too long")
	}
	w.driver.running, w.driver.holding = nil, false
	w.runTo(8 * time.Second)
	w.checkStarted("1:1")
	w.frozen = false
	w.runTo(8500 * ms)
	w.checkStarted("1:1", "1:2")
	var flags []model.Flags
	for _, item := range w.items {
		flags = append(flags, item.Flags)
	}
	if !slices.Equal(flags, []model.Flags{model.FlagLast | model.FlagTimeout, model.FlagLast}) || w.lostBy()[1] < 6*time.Second {
		t.Errorf("the outcomes have the flags %v, and the window lost %v", flags, w.lostBy())
	}
}

func TestVeryManyWindowsOpenInOrderHoweverTheyAreAnnounced(t *testing.T) {
	const windows = 200_000
	w := newWorld(t, 1)
	w.frozen = true
	schedule := &journalpb.Schedule{Incarnation: w.schedule.Incarnation, AppliedSeq: w.schedule.AppliedSeq}
	for id := uint64(windows); id > 0; id-- {
		start := 100*ms + time.Duration(id)*ms
		schedule.Added = append(schedule.Added, w.window(id, 0, start, start+ms))
	}
	w.post(&meshpb.ScheduleUpdate{Epoch: w.epoch + 1, Since: w.epoch, Time: int64(at(w.sim.Now())), Schedule: schedule})
	w.runTo(200*ms + ms/2)
	if opened := w.driver.acquiredAt; len(opened) != 100 || !slices.IsSorted(opened) {
		t.Errorf("%d windows opened", len(opened))
	}
}

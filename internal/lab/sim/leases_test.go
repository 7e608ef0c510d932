package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

var queueingJob = compiled("queue.star", []byte(`
def operate(role):
    if role == "queues":
        # One command in each of 40 windows, of which the first is a second away.
        first = now() + 1
        for i in range(40):
            run(book("p0/q1", 0.09, at = first + 0.1 * i, wait = False), "once", wait = False)
        sleep(6)
    elif role == "leaves early":
        window = book("p0/q1", 1.5)
        sleep(1)
        release(window)
    elif role == "holds on":
        book("p0/q1", 20)
        sleep(14)
    elif role == "sleeps first":
        sleep(1)
        run(book("p0/q1", 0.2), "once")
    elif role == "works now and later":
        first, later = book("p0/q0", 2), book("p0/q1", 0.2, at = now() + 9)
        sleep(1)
        run(first, "once")
        run(later, "later")
    elif role == "moves up":
        emit("error", run(book("p0/q1", 0.2, movable = True), "mine").error)
    elif role in ("gives up", "is finished"):
        window = book("p0/q1", 4)
        for i in range(400):
            run(window, "step", wait = False)
        sleep(1 if role == "gives up" else 2)
        release(window)
    else:
        book("p0/q1", 2, movable = False)
        sleep(3)

def main(args):
    spawn(operate, args["role"], domain = "quantum", watch = True)
    recv(kind = "exit")
`))

// cast returns a world without faults whose only jobs have those roles, and start at those times.
func cast(seed uint64, roles map[time.Duration]string) *world {
	w := newWorld(seed, nil)
	w.calm, w.healed = true, true
	w.net.After(0, func() { w.client.finish() })
	for at, role := range roles {
		w.net.After(at*time.Millisecond, func() {
			w.client.submitProgram(queueingJob(), &reprisev1.JobSpec{ArgsJson: `{"role": "` + role + `"}`})
			w.client.jobs[len(w.client.jobs)-1].ending = true
		})
	}
	return w
}

// withholdNews has the first agent hear nothing for a while, which is too short for its silence to be noticed.
func (w *world) withholdNews(from, until time.Duration) {
	w.tamper = append(w.tamper, func(_, to actor.Addr, _ any) bool {
		return to.Node != w.agents[0].ID() || w.net.Now() < from || w.net.Now() >= until
	})
}

func (w *world) changeSchedules(change func(to actor.Addr, s *journalpb.Schedule)) {
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		if update, ok := msg.(*meshpb.ScheduleUpdate); ok && update.Schedule != nil {
			update.Schedule = proto.CloneOf(update.Schedule)
			change(to, update.Schedule)
		}
		return true
	})
}

func mustKeepPromises(t *testing.T, w *world) (p *past) {
	t.Helper()
	w.misread = func(read *past) { p = read }
	if violations := w.run().Violations; len(violations) > 0 {
		t.Fatal(violations)
	}
	return p
}

func replacedAgent(cut time.Duration) *world {
	w := cast(0, map[time.Duration]string{500: "queues"})
	w.net.After(2*time.Second, func() { w.replaceAgent(0, 100*time.Millisecond, cut) })
	return w
}

func TestFarCommandsOutliveTheirAgentAndNoneRunsTwice(t *testing.T) {
	t.Parallel()
	for _, cut := range []time.Duration{0, 5 * time.Second} {
		w := replacedAgent(cut)
		mustKeepPromises(t, w)
		// Without a cut the node restarts once more, within a heartbeat. Window 24 is over a second from that.
		for id := uint64(24); id <= 40; id++ {
			if !slices.ContainsFunc(w.devices.runs, func(r run) bool { return r.reservation == id }) {
				t.Errorf("after a cut of %v, the command of window %d never ran", cut, id)
			}
		}
	}
}

func TestASuccessorWaitsUntilItsPredecessorHasLeftTheDevice(t *testing.T) {
	t.Parallel()
	w := cast(0, map[time.Duration]string{500: "holds on"})
	w.net.After(2*time.Second, func() { w.replaceAgent(0, 100*time.Millisecond, 13*time.Second) })
	if mustKeepPromises(t, w); w.devices.taken["p0/q1"].incarnation < 2 {
		t.Error("no successor has opened the window")
	}
}

// The planted bug is a grid that leaves a successor the windows of the incarnation before.
func TestAWindowThatReachesTwoIncarnationsIsNoticed(t *testing.T) {
	t.Parallel()
	w := replacedAgent(5 * time.Second)
	var announced []*journalpb.Window
	w.changeSchedules(func(to actor.Addr, s *journalpb.Schedule) {
		if to.Port == twinPort {
			s.Added = append(s.Added, announced...)
		} else {
			announced = append(announced, s.Added...)
		}
	})
	mustViolate(t, w, Delivery, "twice")
}

// The journal nodes stop first, the agents run on, and all come back with clocks that say anything.
func TestNoCommandRunsTwiceAfterAPowerCutWhateverTheClocks(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, -3 * time.Second, -time.Hour, time.Hour, 40 * 24 * time.Hour} {
		w := cast(0, map[time.Duration]string{500: "queues"})
		w.faultsEnd = 7 * time.Second
		w.net.After(2*time.Second, func() {
			for _, m := range w.journals {
				m.Crash()
			}
		})
		w.net.After(5*time.Second, func() {
			_, restore := w.powerCut()
			w.setClocks(skew, w.machines())
			w.net.After(100*time.Millisecond, restore)
		})
		if mustKeepPromises(t, w); len(w.devices.runs) < 10 {
			t.Errorf("with clocks %v ahead, only %d commands ran", skew, len(w.devices.runs))
		}
	}
}

// restartedAhead cuts the power, and brings every machine back with its clock ten days ahead.
func restartedAhead(roles map[time.Duration]string, trueStop bool) *world {
	const ahead = 240 * time.Hour
	w := cast(0, roles)
	w.faultsEnd = 5 * time.Second
	w.net.After(time.Second, func() {
		_, restore := w.powerCut()
		if w.setClocks(ahead, w.machines()); trueStop {
			w.clocks.skipped = ahead
		}
		w.net.After(100*time.Millisecond, restore)
	})
	return w
}

func TestAStartWithClocksAheadSkipsNoBookedWindow(t *testing.T) {
	t.Parallel()
	w := restartedAhead(map[time.Duration]string{500: "queues"}, false)
	w.net.After(4*time.Second, func() { w.setClocks(0, w.machines()) })
	if mustKeepPromises(t, w); len(w.devices.runs) == 0 {
		t.Errorf("none of 40 commands ran")
	}
}

func TestAStartThatSkipsNoWindowFollowsItsClocksAtOnce(t *testing.T) {
	t.Parallel()
	w := restartedAhead(nil, true)
	w.start()
	if w.net.Run(5 * time.Second); time.Duration(w.trueTime()-w.clocks.last) > time.Second {
		t.Errorf("logical time is %v behind", time.Duration(w.trueTime()-w.clocks.last))
	}
}

// The agent has been told of the window's old time, and misses its move.
func unheardMove() *world {
	w := cast(0, map[time.Duration]string{500: "leaves early", 700: "moves up", 1900: "comes last"})
	w.withholdNews(1500*time.Millisecond, 3500*time.Millisecond)
	return w
}

func TestAJobWhoseAgentMissesAMoveIsToldByAFault(t *testing.T) {
	t.Parallel()
	w := unheardMove()
	p := mustKeepPromises(t, w)
	lists := func(job uint64) bool {
		return slices.ContainsFunc(p.faults, func(f *reprisev1.Fault) bool {
			return slices.ContainsFunc(f.Affected, func(a *reprisev1.Affected) bool { return a.Job == job })
		})
	}
	jobs := w.client.jobs[len(w.client.jobs)-3:]
	if w.result.Coverage.Moves == 0 || len(w.devices.runs) > 0 || lists(jobs[0].job.Id) || !lists(jobs[1].job.Id) || !lists(jobs[2].job.Id) {
		t.Errorf("%d moves, the runs %v, and the faults %v", w.result.Coverage.Moves, w.devices.runs, p.faults)
	}
	if w.net.Now() > 20*time.Second {
		t.Errorf("the command had its outcome only after %v", w.net.Now())
	}
}

// The planted bug is an agent that does not know which windows may move.
func TestACommandAtAWindowsOldTimeIsNoticed(t *testing.T) {
	t.Parallel()
	w := unheardMove()
	w.changeSchedules(func(_ actor.Addr, s *journalpb.Schedule) {
		for _, window := range s.Added {
			window.Movable = false
		}
	})
	mustViolate(t, w, Containment, "outside its window")
}

// A job gives up a window full of commands, and another books at once. The agent hears of neither.
func unheardRelease() *world {
	w := cast(0, map[time.Duration]string{500: "gives up", 1700: "comes last"})
	w.withholdNews(1500*time.Millisecond, 4500*time.Millisecond)
	return w
}

func TestTimeThatAnAgentMayStillUseGoesToNoOtherJob(t *testing.T) {
	t.Parallel()
	w := unheardRelease()
	_, byID := mustKeepPromises(t, w).placements()
	last := w.devices.runs[len(w.devices.runs)-1]
	if own := byID[commandID{cell: model.CellOf(last.cell.Job(), 0, 1), reservation: 1}]; last.at <= own.lostAt {
		t.Errorf("no command started after the release, so nothing was shown")
	}
}

func TestTimeOfAJobThatIsFinishedWithCommandsOpenGoesToNoOtherJob(t *testing.T) {
	t.Parallel()
	w := cast(0, map[time.Duration]string{500: "is finished", 1700: "comes last"})
	w.withholdNews(1500*time.Millisecond, 4500*time.Millisecond)
	w.net.After(1550*time.Millisecond, func() {
		w.client.control(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: w.client.jobs[len(w.client.jobs)-1].job.Id}})
	})
	mustKeepPromises(t, w)
}

// The cell's lane stands still, but the grid and the agent are well.
func TestQueuedCommandsKeepTheirWindowsWhileTheirLaneStalls(t *testing.T) {
	t.Parallel()
	w := cast(0, map[time.Duration]string{500: "queues"})
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		_, feed := msg.(*meshpb.Feed)
		return !feed || to.Node.Role() != model.Worker || w.net.Now() < 2*time.Second || w.net.Now() >= 4500*time.Millisecond
	})
	if mustKeepPromises(t, w); len(w.devices.runs) != 40 {
		t.Errorf("%d of 40 commands ran", len(w.devices.runs))
	}
}

// The planted bug is an agent without a lease.
func TestACommandOnOldNewsIsNoticed(t *testing.T) {
	t.Parallel()
	w := unheardRelease()
	w.changeSchedules(func(_ actor.Addr, s *journalpb.Schedule) { s.Leased = false })
	mustViolate(t, w, Containment, "started")
}

// One provider's agent is told of windows of a job that has none with it.
func TestAnAgentOutlivesTheRefusalOfOneJobsResults(t *testing.T) {
	t.Parallel()
	w := newWorld(0, nil)
	w.calm = true
	var victim model.CellID
	w.changeSchedules(func(to actor.Addr, s *journalpb.Schedule) {
		switch {
		case len(s.Added) == 0:
		case to.Node == w.agents[0].ID() && victim == 0:
			victim = model.CellID(s.Added[0].Cell)
		case to.Node == w.agents[1].ID() && victim != 0:
			stray := proto.CloneOf(s.Added[0])
			stray.Cell, stray.Id, stray.Parts, stray.End = uint64(victim), 1<<40+stray.Cell<<16+stray.Id, 0, stray.Start
			s.Added = append(s.Added, stray)
		}
	})
	refusals := 0
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if reply, ok := msg.(*meshpb.OfferReply); ok && reply.RefusedCell != 0 {
			refusals++
		}
		return true
	})
	if mustKeepPromises(t, w); refusals == 0 {
		t.Error("nothing was refused")
	}
}

// No cell is known to make such a crossing, so one is planted.
func TestAWorkerOutlivesTheRefusalOfOneJobsCrossing(t *testing.T) {
	t.Parallel()
	w, planted := cast(0, map[time.Duration]string{500: "comes last"}), false
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if runs := crossingRuns(msg); len(runs) > 0 && !planted {
			for in := range model.Inputs(runs[0].Bodies[0]) {
				in.Body = make([]byte, model.MaxBody+1)
				runs[0].Bodies[0], planted = in.Append(nil), true
				proto.Size(msg.(proto.Message)) // The network has already measured it once.
			}
		}
		return true
	})
	if mustKeepPromises(t, w); !planted {
		t.Error("no crossing was changed")
	}
}

package agent_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func TestCommandsRunOnceInOrderInsideTheWindow(t *testing.T) {
	w := newWorld(t, 1)
	w.command(1, 4) // before its window is known
	w.runTo(55 * ms)
	w.grant(1, 0, 100*ms, 200*ms)
	w.runTo(80 * ms)
	w.command(1, 3, 1, 1, 5)
	w.runTo(99 * ms)
	w.checkStarted()
	w.runTo(120 * ms)
	w.command(1, 1, 2, 3)
	w.runTo(300 * ms)
	w.command(1, 1, 4)
	w.runTo(400 * ms)
	w.checkStarted("1:1", "1:2", "1:3")
	w.checkJournal("1:1 1:2 1:3 1:closed")
}

func TestWorkAtAWindowsEnd(t *testing.T) {
	for end, want := range map[time.Duration]string{
		100*ms + commandTime + ms: "1:1 1:closed 2:1 2:closed",
		100*ms + commandTime:      "1:closed 2:1 2:closed",
		100*ms + commandTime - ms: "1:closed 2:1 2:closed",
	} {
		w := newWorld(t, 1)
		w.grant(1, 0, 100*ms, end)
		w.grant(2, 0, end, 200*ms)
		w.runTo(80 * ms)
		w.command(1, 1)
		w.command(2, 1)
		w.runTo(300 * ms)
		w.checkJournal(want)
		if late := time.Duration(w.driver.acquiredAt[1] - at(end)); late > 200*time.Microsecond {
			t.Errorf("the next owner started %v late", late)
		}
	}
}

func TestFreeResultsGoToTheHolderAtTheirTime(t *testing.T) {
	for _, hold := range []bool{false, true} {
		w := newWorld(t, 1)
		w.driver.period, w.driver.next = 25*ms, 75*ms
		w.grant(1, 0, 100*ms, 150*ms)
		w.grant(2, 0, 150*ms, 190*ms)
		w.grant(3, 0, 210*ms, 240*ms)
		w.driver.holding = hold
		w.runTo(260 * ms)
		if hold {
			w.checkJournal("")
		}
		w.driver.holding = false
		w.runTo(270 * ms)
		w.checkJournal("1:100 1:125 1:closed 2:150 2:175 2:closed 3:225 3:closed")
		if w.driver.lost != 3 || w.driver.saved != 5 {
			t.Errorf("lost %d results and saved %d, want those at 75, 200 and 250 ms lost and 5 saved", w.driver.lost, w.driver.saved)
		}
	}
}

func TestOutageIsOneFaultAndPrecedesTheClose(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 100*ms, 500*ms)
	w.grant(2, 1, 130*ms, 500*ms)
	w.runTo(115 * ms)
	w.command(1, 1)
	w.command(2, 1)
	w.runTo(120 * ms)
	w.frozen = true
	w.tell(func(r agent.Reporter) { r.Down(at(120*ms), []int{0, 1}, reprisev1.Reason_REASON_PROVIDER_OUTAGE, "") })
	w.tell(func(r agent.Reporter) { r.Up([]int{0, 1}) })
	// The grid has heard neither, so the windows that it is about to revoke must stay shut.
	w.runTo(200 * ms)
	w.checkJournal("")
	w.frozen = false
	w.runTo(250 * ms)
	w.checkStarted("1:1")
	w.checkJournal("1:closed 2:closed")
	if len(w.controls) != 3 || !slices.Equal(w.controls[1].GetDevicesDown().GetDevices(), deviceNames) {
		t.Errorf("control inputs: %v", w.controls)
	}
	for _, item := range w.items {
		if item.cause < w.revokedIn {
			t.Errorf("window %d may close in epoch %d, before its revocation in %d", item.Reservation, item.cause, w.revokedIn)
		}
	}

	w.grant(3, 0, 300*ms, 400*ms)
	w.runTo(310 * ms)
	w.command(3, 1)
	w.runTo(350 * ms)
	w.checkStarted("1:1", "3:1")
}

func TestWindowsRunWhileTheControlLaneElects(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 2000*ms, 2100*ms)
	w.runTo(70 * ms)
	w.frozen = true
	w.command(1, 1)
	w.runTo(3000 * ms)
	w.checkJournal("1:1 1:closed")
}

func TestWorkingDevicesComeBackAfterSilence(t *testing.T) {
	w := newWorld(t, 1)
	w.tell(func(r agent.Reporter) { r.Down(at(50*ms), []int{1}, reprisev1.Reason_REASON_DEVICE_CRASH, "") })
	w.runTo(100 * ms)
	w.takeDown(deviceNames[0])
	w.runTo(200 * ms)
	if !slices.Equal(w.schedule.GetDown(), deviceNames[1:]) || len(w.controls) != 3 {
		t.Errorf("down: %v, after %v", w.schedule.GetDown(), w.controls)
	}
}

func TestRestartNeverRerunsACommand(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 100*ms, 300*ms)
	w.grant(2, 0, 300*ms, 400*ms)
	w.runTo(110 * ms)
	w.command(1, 1)
	w.runTo(115 * ms)
	w.node.Kill()
	w.node.Start()
	w.runTo(200 * ms)
	w.command(1, 1)
	w.command(2, 1)
	w.runTo(500 * ms)
	w.checkStarted("1:1", "2:1")
	w.checkJournal("2:1 2:closed")
}

func TestClockSteppingBackReopensNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 1000*ms, 1100*ms)
	w.runTo(70 * ms)
	w.command(1, 1)
	w.tellTime(800 * ms)
	w.runTo(400 * ms)
	w.tellTime(0)
	for w.sim.Now() < 1500*ms {
		w.command(1, 1, 2)
		w.sim.Run(20 * ms)
	}
	w.checkStarted("1:1")
	w.checkJournal("1:1 1:closed")
}

// Otherwise a window that has ended, but whose close must wait, would take results after those of the next.
func TestADriversTimeStandsStillInPlaceOfAStepBack(t *testing.T) {
	w := newWorld(t, 1)
	w.runTo(70 * ms)
	w.tellTime(800 * ms)
	w.runTo(400 * ms)
	w.tellTime(0)
	w.runTo(2000 * ms)
	if polls := w.driver.polls; !slices.IsSorted(polls) || polls[len(polls)-1] > at(2000*ms) || polls[len(polls)-1] < at(1700*ms) {
		t.Errorf("the driver was polled at %v", polls)
	}
}

func TestStepsOfTheWallClockMoveNoWindow(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 200*ms, 300*ms)
	w.runTo(70 * ms)
	w.command(1, 1)
	w.node.Skew = time.Hour
	w.runTo(190 * ms)
	w.checkStarted()
	w.node.Skew = -time.Hour
	w.runTo(400 * ms)
	w.checkStarted("1:1")
	w.checkJournal("1:1 1:closed")
}

func TestSupersededAgentStops(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 100*ms, 300*ms)
	w.runTo(150 * ms)
	w.schedule.Incarnation++
	w.runTo(170 * ms)
	if !errors.Is(w.node.Err(), agent.ErrSuperseded) || w.driver.open[0] != nil {
		t.Errorf("stopped with %v, holding %+v", w.node.Err(), w.driver.open[0])
	}

	// The same, if it never sees a schedule that names it.
	w.sim.Filter = func(_, _ actor.Addr, msg any) bool {
		_, isUpdate := msg.(*meshpb.ScheduleUpdate)
		return !isUpdate
	}
	w.node.Start()
	w.runTo(300 * ms)
	w.schedule.Incarnation++
	w.sim.Filter = nil
	w.runTo(330 * ms)
	if !errors.Is(w.node.Err(), agent.ErrSuperseded) {
		t.Errorf("stopped with %v", w.node.Err())
	}
}

func TestScheduleChanges(t *testing.T) {
	w := newWorld(t, 1)
	w.frozen = true
	w.runTo(60 * ms)
	base := w.epoch
	change := func(since, epoch uint64, removed, added []*journalpb.Window) {
		w.post(&meshpb.ScheduleUpdate{Since: base + since, Epoch: base + epoch, Time: int64(at(w.sim.Now())), Schedule: &journalpb.Schedule{
			Incarnation: w.schedule.GetIncarnation(), AppliedSeq: 1, Removed: removed, Added: added,
		}})
	}
	one := func(id uint64, start, end time.Duration) []*journalpb.Window {
		return []*journalpb.Window{w.window(id, 0, start, end)}
	}
	change(1, 2, nil, one(9, 70*ms, 90*ms)) // after a gap
	change(0, 1, nil, slices.Concat(one(1, 100*ms, 200*ms), one(2, 200*ms, 300*ms)))
	change(0, 1, one(1, 100*ms, 200*ms), nil) // stale
	w.driver.period, w.driver.next = 25*ms, 75*ms
	w.runTo(110 * ms)
	change(1, 2, slices.Concat(one(1, 100*ms, 200*ms), one(2, 200*ms, 300*ms)), one(1, 100*ms, 160*ms))
	w.runTo(400 * ms)
	w.checkJournal("1:100 1:125 1:150 1:closed")
}

func TestOversizedResultBecomesAnError(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 100*ms, 300*ms)
	w.runTo(150 * ms)
	w.tell(func(r agent.Reporter) {
		for _, size := range []int{model.MaxPayload, model.MaxPayload + 1} {
			r.Result(0, &agent.Result{At: at(140 * ms), Flags: model.FlagJSON, Payload: make([]byte, size)})
		}
	})
	w.runTo(290 * ms)
	if len(w.items) != 2 || len(w.items[0].Payload) != model.MaxPayload || w.items[1].Flags != model.FlagError {
		t.Fatalf("saved %d items, want one whole and one error", len(w.items))
	}
}

func TestRepliesAndControlReachTheDriver(t *testing.T) {
	w := newWorld(t, 1)
	w.post(&meshpb.Replies{To: 1, Packed: replies.Pack(&meshpb.Output{Cell: uint64(holder), Epoch: 1, Number: 7, Tag: 7})})
	melt := func(replaces string) *meshpb.DeviceControlled {
		request := &reprisev1.ControlDeviceRequest{Action: "melt", Replaces: replaces}
		answer, _ := w.journal.Call(agentAddr, &meshpb.ControlDevice{Request: request}, time.Second).(*meshpb.DeviceControlled)
		return answer
	}
	if answer := melt(melt("").GetStanding().GetVersion()); answer.GetError() != "no such action" {
		t.Errorf("answer: %v", answer)
	}
	if want := []agent.Reply{{Cell: holder, Number: 7, Tag: 7}}; !slices.Equal(w.driver.replies, want) {
		t.Errorf("replies: got %v, want %v", w.driver.replies, want)
	}
}

// TestUnreliableNetwork resends commands as a cell would, through loss,
// duplication, reordering and restarts.
func TestUnreliableNetwork(t *testing.T) {
	const windows, commands, length = 10, 5, 200 * ms
	answered := 0
	for seed := range uint64(100) {
		w := newWorld(t, seed)
		w.sim.Network = simnet.Conditions{Latency: ms, Jitter: 5 * ms, Loss: 0.2, Duplicate: 0.2, Reorder: 0.2}
		for id := range uint64(windows) {
			start := time.Duration(id+1) * length
			w.grant(id+1, int(id%2), start, start+length)
		}
		restarts := seed%2 == 1
		for w.sim.Now() < (windows+2)*length {
			for id := range uint64(windows) {
				w.command(id+1, 1+w.sim.Rand().Uint64N(commands))
			}
			if restarts && w.sim.Rand().IntN(50) == 0 {
				w.node.Kill()
				w.node.Start()
			}
			w.sim.Run(10 * ms)
		}
		w.sim.Network = simnet.Conditions{Latency: ms}
		w.sim.Run(3 * time.Second)

		if started := slices.Sorted(slices.Values(w.driver.started)); len(slices.Compact(started)) != len(w.driver.started) {
			t.Fatalf("seed %d: a command ran twice: %v", seed, w.driver.started)
		}
		byWindow := make([]string, windows)
		for _, item := range w.items {
			byWindow[item.Reservation-1] += fmt.Sprint(item.Command)
			answered += min(1, int(item.Command))
		}
		for id, numbers := range byWindow {
			// Command 0 is the closing item.
			answers, closed := strings.CutSuffix(numbers, "0")
			if !strings.HasPrefix("12345", answers) || !closed && !restarts {
				t.Fatalf("seed %d: window %d saved items %q", seed, id+1, numbers)
			}
		}
	}
	if answered < 100*windows*commands/2 {
		t.Errorf("only %d commands were answered", answered)
	}
}

func BenchmarkFreeRunningResults(b *testing.B) {
	w := newWorld(b, 1)
	w.grant(1, 0, 100*ms, 1000*time.Hour)
	w.runTo(100 * ms)
	w.driver.period, w.driver.next = time.Microsecond, 100*ms
	for b.Loop() {
		w.sim.Run(ms)
		w.items = w.items[:0]
	}
	b.ReportMetric(float64(w.driver.saved)/b.Elapsed().Seconds(), "results/s")
}

func TestAWindowAheadOfItsLaneHoldsUpNoOther(t *testing.T) {
	w := newWorld(t, 1)
	// Acknowledgements are always on their way, since device 0 runs freely.
	w.sim.Network.Latency, w.driver.period, w.driver.next = 2*ms, ms, 100*ms
	const granted = 20
	w.grant(1, 0, 100*ms, 400*ms)
	w.grant(2, 1, 100*ms, 120*ms)
	w.schedule.Added[1].Epoch = granted
	var offeredIn []uint64
	w.sim.Filter = func(_, _ actor.Addr, msg any) bool {
		if offer, ok := msg.(*meshpb.Offer); ok {
			for in := range model.Inputs(offer.Inputs) {
				if in.Epoch == granted {
					offeredIn = append(offeredIn, w.epoch+1)
				}
			}
		}
		return true
	}
	w.runTo(300 * ms)
	if len(offeredIn) != 1 || offeredIn[0] < granted || offeredIn[0] > granted+1 {
		t.Errorf("the window of epoch %d was closed when its lane was at %v", granted, offeredIn)
	}
}

func TestAWindowOpensWhereItHasMoved(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 300*ms, 400*ms)
	w.grant(2, 0, 400*ms, 500*ms)
	w.runTo(80 * ms)
	w.schedule.Added[1] = w.window(2, 0, 100*ms, 200*ms)
	w.command(1, 1)
	w.command(2, 1)
	w.runTo(250 * ms)
	w.checkJournal("2:1 2:closed")

	// News that comes after the window has begun can only end it sooner.
	w.runTo(320 * ms)
	w.schedule.Added[0] = w.window(1, 0, 250*ms, 350*ms)
	w.runTo(380 * ms)
	w.checkJournal("2:1 2:closed 1:1 1:closed")
}

func TestSpreadResultsGoToThePartOfTheirKey(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 100*ms, 200*ms)
	w.schedule.Added[0].Parts, w.schedule.Added[0].Lanes = 3, 1
	w.runTo(120 * ms)
	w.tell(func(r agent.Reporter) {
		for key := range uint64(5) {
			r.Result(0, &agent.Result{At: at(110 * ms), Key: key, Tag: int64(10 + key)})
		}
	})
	w.command(1, 1)
	w.runTo(300 * ms)
	all, shared := w.items, model.SharedReservation(0, 1)
	for part, want := range []string{"1:10 1:13 1:1 1:closed", "S:11 S:14 S:closed", "S:12 S:closed"} {
		w.items = slices.DeleteFunc(slices.Clone(all), func(item savedItem) bool { return item.part != part })
		w.checkJournal(strings.ReplaceAll(want, "S", fmt.Sprint(shared)))
	}
}

func TestAnAgentThatWasPausedStartsNothingUntilItHasNews(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		w := newWorld(t, 1)
		w.grant(1, 0, 100*ms, time.Minute)
		w.runTo(110 * ms)
		w.command(1, 1, 2, 3)
		w.runTo(115 * ms)
		w.node.Pause()
		w.frozen = true
		w.runTo(3 * time.Second)
		w.node.Resume()
		w.runTo(3100 * ms)
		w.checkStarted("1:1")
		if w.frozen = false; revoked {
			w.takeDown(deviceNames[0])
		}
		if w.runTo(3200 * ms); revoked {
			w.checkStarted("1:1")
		} else {
			w.checkStarted("1:1", "1:2", "1:3")
		}
	}
}

func TestAWindowThatMovesIntoAnothersPlaceDoesNotPassItsResults(t *testing.T) {
	w := newWorld(t, 1)
	// Acknowledgements are always on their way, and the first window's epoch is far ahead, so its results wait.
	w.sim.Network.Latency, w.driver.period, w.driver.next = 2*ms, ms, 100*ms
	w.grant(1, 0, 100*ms, 400*ms)
	w.schedule.Added[0].Cell = uint64(neighbour)
	w.grant(2, 1, 150*ms, 200*ms)
	w.schedule.Added[1].Epoch = 25
	w.grant(3, 1, 200*ms, 250*ms)
	w.runTo(155 * ms)
	w.tell(func(r agent.Reporter) { r.Result(1, &agent.Result{At: at(155 * ms), Tag: -1}) })
	w.schedule.Added[1], w.schedule.Added[2] = w.window(2, 1, 100*ms, 150*ms), w.window(3, 1, 150*ms, 200*ms)
	w.runTo(180 * ms)
	w.tell(func(r agent.Reporter) { r.Result(1, &agent.Result{At: at(180 * ms), Tag: -2}) })
	w.runTo(400 * ms)
	var tags []int64
	for _, item := range w.items {
		if item.Tag < 0 {
			tags = append(tags, item.Tag)
		}
	}
	if len(tags) != 2 || tags[0] != -1 {
		t.Errorf("the results were saved as %v, want -1 and then -2", tags)
	}
}

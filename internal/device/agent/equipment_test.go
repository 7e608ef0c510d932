package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func (d *scriptedDriver) Occupied(device int) bool { return d.Outstays(device) != nil }

func (d *scriptedDriver) Outstays(device int) *agent.Window { return d.outstays[device] }

func TestALapseNamesTheWindowsThatRanWhileTheAgentWasNotHeard(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased, w.schedule.Agreed = true, true
	w.grant(1, 0, 400*ms, 600*ms)
	w.runTo(300 * ms)
	w.schedule.QuietAt = int64(at(300 * ms))
	w.command(1, 1)
	w.runTo(3 * time.Second)
	w.schedule.QuietAt = 0
	w.runTo(3100 * ms)
	if w.checkStarted("1:1"); len(w.lapses()) != 1 || len(w.lapses()[0].Opened) != 1 {
		t.Errorf("it reported %v", w.lapses())
	}
}

func TestAnAgentSaysWhenACommandOutstaysItsWindowAndWhenThatEnds(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased = true
	w.grant(1, 0, 100*ms, time.Minute)
	w.runTo(200 * ms)
	w.driver.holding = true
	w.command(1, 1)
	w.runTo(300 * ms)
	window := w.driver.open[0]
	w.schedule.Added, w.schedule.Confirm, w.controls = nil, w.epoch+1, nil
	w.sim.RunUntil(time.Second, func() bool { return w.driver.open[0] == nil })
	w.driver.outstays[0] = window
	w.runTo(2 * time.Second)
	w.driver.outstays[0] = nil
	w.runTo(3 * time.Second)
	var ends []model.Time
	for _, control := range w.controls {
		var end model.Time
		for _, busy := range control.GetHeard().GetOutstaying() {
			end = model.Time(busy.WindowEnd)
		}
		ends = append(ends, end)
	}
	if !slices.Equal(slices.Compact(ends), []model.Time{at(time.Minute), 0}) {
		t.Errorf("it said %v", w.controls)
	}
}

func TestACommandHearsWhetherTheOneBeforeFailedWhoeverRanThat(t *testing.T) {
	for name, test := range map[string]struct {
		handed     *journalpb.HandedWindow
		told, want bool
	}{
		"a new window":           {},
		"a success, handed over": {handed: &journalpb.HandedWindow{NextCommand: 3, Succeeded: true}},
		"a failure, handed over": {handed: &journalpb.HandedWindow{NextCommand: 3}, want: true},
		"a window that returned": {told: true, want: true},
	} {
		w := newWorld(t, 1)
		w.schedule.Leased, w.driver.holding = true, true
		w.grant(1, 0, 100*ms, time.Minute)
		w.schedule.Added[0].Handed = test.handed
		w.runTo(200 * ms)
		w.post(&meshpb.Commands{Commands: []*meshpb.Command{{Cell: uint64(holder), Reservation: 1, Number: max(test.handed.GetNextCommand(), 1), AfterFailure: test.told}}})
		if w.runTo(300 * ms); w.driver.running[0].AfterFailure != test.want {
			t.Errorf("in %s, AfterFailure is not %v", name, test.want)
		}
	}
}

func TestACommandThatWasBegunWithAnotherIsNotStartedAgain(t *testing.T) {
	w := newWorld(t, 1)
	w.schedule.Leased, w.driver.holding = true, true
	w.grant(1, 0, 100*ms, time.Second)
	w.runTo(200 * ms)
	w.command(1, 1, 2, 3)
	w.runTo(300 * ms)
	first := w.driver.running[0].Command
	var joined []*agent.Command
	w.tell(func(r agent.Reporter) { joined = r.(agent.Joiner).Waiting(first, 1) })
	w.runTo(2 * time.Second)
	w.driver.running, w.driver.holding = nil, false
	w.tell(func(r agent.Reporter) {
		r.Answer(first, &agent.Result{At: at(900 * ms), Flags: model.FlagLast, GoesOn: true})
		r.Answer(joined[0], &agent.Result{At: at(900 * ms), Flags: model.FlagLast})
	})
	w.runTo(3 * time.Second)
	w.checkStarted("1:1")
	w.checkJournal("1:1 1:2 1:closed")
}

func (d *scriptedDriver) StartsDown(device int) bool { return d.sick && device == 0 }

func (d *scriptedDriver) Target(int) *reprisev1.DeviceTarget { return d.target }

func TestADeviceThatStartsDownStaysSoUntilItWorksAndIsThenDescribed(t *testing.T) {
	w := newWorld(t, 1)
	w.node.Kill()
	w.takeDown(deviceNames[0])
	w.driver.sick, w.controls = true, nil
	w.driver.news = append(w.driver.news, func(r agent.Reporter) { r.Down(0, []int{0}, reprisev1.Reason_REASON_DEVICE_CRASH, "") })
	w.node.Start()
	if w.runTo(time.Second); len(w.controls) != 1 || !slices.Equal(w.controls[0].GetAgentStart().GetDown(), deviceNames[:1]) {
		t.Fatalf("it said %v", w.controls)
	}
	w.driver.target = &reprisev1.DeviceTarget{Instructions: []*reprisev1.NativeInstruction{{Name: "h"}}}
	w.tell(func(r agent.Reporter) { r.Up([]int{0}) })
	w.runTo(2 * time.Second)
	if described := w.controls[len(w.controls)-1].GetDevicesUp().GetDescribed(); len(described) != 1 || !slices.Equal(described[0].Gates, []string{"h"}) {
		t.Errorf("it said %v", w.controls)
	}
}

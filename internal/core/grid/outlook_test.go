package grid_test

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// tick lets whole seconds pass.
func (d *driver) tick(seconds int, inputs ...model.Input) {
	d.apply(inputs...)
	for range 2 * seconds {
		d.seal(500 * ms)
	}
}

func TestEachLostSecondIsCountedOnceByItsCause(t *testing.T) {
	d, agent := newDriver(), agentSource(1, 0)
	want := func(what string, lost [grid.Causes]time.Duration) {
		t.Helper()
		if got := d.Outlook().Providers[0].Lost; got != lost {
			t.Errorf("after %s, %v are lost, not %v", what, got, lost)
		}
	}
	d.tick(1, agentStart(agent, "p", 2), submit("ada", "", program, nil), booksAt(1, 1, 2000*ms), requests(model.CellOf(1, 0, lanes), book(2, "p/1", 600_000*ms)))
	// Only one second of p/0's outage is reserved.
	d.tick(10, devicesDown(agent, "p/0"))
	d.tick(1, devicesUp(agent, "p/0"))
	want("a crash", [grid.Causes]time.Duration{grid.DeviceDown: time.Second})

	d.tick(1, parseInput(t, "agent 1 heard{epoch:1 lapse{start:8s end:11s}}"))
	want("a lapse", [grid.Causes]time.Duration{grid.DeviceDown: time.Second, grid.LateNews: 3 * time.Second})

	// The silence itself, less a lease, and then the outage.
	d.tick(20)
	d.tick(5, parseInput(t, `journal devices_down{devices:"p/0" devices:"p/1"}`))
	want("a silence", [grid.Causes]time.Duration{grid.DeviceDown: time.Second, grid.LateNews: 3 * time.Second, grid.AgentDown: 17500 * time.Millisecond})
	if p := d.Outlook().Providers[0]; !p.Losing || p.Devices[1].State != "down" || p.Devices[1].DownFor != 4500*time.Millisecond {
		t.Errorf("the provider is %+v", p)
	}
}

func TestTheQueuesWaitsAndRefusalsAreCounted(t *testing.T) {
	d, agent := newDriver(), agentSource(1, 0)
	d.tick(1, agentStart(agent, "p", 1), submit("ada", "", program, nil), submit("bob", "", program, &reprisev1.JobSpec{Links: []string{"none"}}),
		parseInput(t, `cell 1 book{id:1 device:"p/0" duration:30s} + book{id:2 device:"p/0" duration:1s queued{since:500ms}} + book{id:3 device:"q/0" duration:1s}`))
	d.tick(1, devicesDown(agent, "p/0"))
	if o := d.Outlook(); o.Queued != 1 || o.Providers[0].Stranded != 1 {
		t.Errorf("while the device is down: %+v", o)
	}
	d.tick(30, devicesUp(agent, "p/0"))
	o := d.Outlook()
	if o.Queued != 0 || o.Waits != [8]uint64{2: 1} || o.Waited.Round(time.Second) != 30*time.Second || o.Faults[reprisev1.Reason_REASON_DEVICE_CRASH] != 1 ||
		o.RefusedJobs[reprisev1.Reason_REASON_LINK_DOWN] != 1 || o.RefusedBookings[reprisev1.Reason_REASON_NO_SUCH_DEVICE] != 1 {
		t.Errorf("afterwards: %+v", o)
	}
}

package grid_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/keep"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These tapes meet each limit exactly, and miss it by one on either side. The names here share a package with any commit's tests.

const tapeSecond, tapeMinute = 1000 * ms, 60_000 * ms

var (
	tapeAgent   = agentSource(1, 0)
	tapeCell    = model.CellOf(1, 0, lanes)
	tapeOffsets = []model.Time{-1, 0, 1}
)

// tapeEdge records a grid that has one device and one job, from one second.
func tapeEdge(name string, play func(d *driver)) {
	d := newDriver()
	d.apply(agentStart(tapeAgent, "p", 1), submit("ada", "first", program, nil))
	d.seal(tapeSecond)
	play(d)
	d.seal(ms)
	checkpoints := 100
	if strings.HasPrefix(name, "heavy/") {
		checkpoints = 3
	}
	keep.Tape(name, lastTape, checkpoints)
}

func (d *driver) sealAround(at model.Time) {
	for _, off := range tapeOffsets {
		d.seal(at + off - d.now)
	}
}

func tapeBooking(id uint64, at, length model.Time) *journalpb.Request {
	request := book(id, "p/0", length)
	request.GetBook().At = int64(at)
	return request
}

func tapeGivingUp(id uint64, forfeit bool) *journalpb.Request {
	set := &journalpb.ReservationSet{Ids: []uint64{id}}
	if forfeit {
		return &journalpb.Request{Kind: &journalpb.Request_Forfeit{Forfeit: set}}
	}
	return &journalpb.Request{Kind: &journalpb.Request_Release{Release: set}}
}

func TestRecordEdgesOfTheCalendar(t *testing.T) {
	for _, off := range tapeOffsets {
		tapeEdge(fmt.Sprintf("grid/longest%+d", off), func(d *driver) {
			now := d.now + ms
			d.apply(requests(tapeCell, tapeBooking(1, now+grid.Lead+off, ms), book(2, "p/0", grid.MaxWindow+off), tapeBooking(3, now+grid.Horizon+off, ms)))
		})
		for name, c := range map[string]struct{ before, gap model.Time }{"share": {2*tapeSecond - grid.Lead + off, 10 * ms}, "length": {100 * tapeSecond, 100*ms + off}} {
			tapeEdge(fmt.Sprintf("grid/left-%s%+d", name, off), func(d *driver) {
				movable := book(3, "p/0", 50*ms)
				movable.GetBook().Movable = true
				d.apply(requests(tapeCell, book(1, "p/0", c.before), book(2, "p/0", c.gap), movable, tapeGivingUp(2, false)))
				d.seal(ms)
				d.sealAround(d.now + grid.Lead + c.before - 60*ms)
			})
		}
		tapeEdge(fmt.Sprintf("grid/unshared%+d", off), func(d *driver) {
			spread := tapeBooking(1, d.now+ms+tapeMinute+off, ms)
			spread.GetBook().Spread = true
			d.apply(submit("ada", "", program, &reprisev1.JobSpec{Parts: 2}), requests(model.CellOf(2, 0, lanes), spread, tapeGivingUp(1, false)))
		})
		for _, wait := range []model.Time{tapeSecond, tapeSecond + grid.Lead} {
			tapeEdge(fmt.Sprintf("grid/loan-in-%d%+d", wait/ms, off), func(d *driver) {
				claim := &journalpb.Request{Kind: &journalpb.Request_Claim{Claim: book(2, "p/0", ms).GetBook()}}
				d.apply(requests(tapeCell, tapeBooking(1, d.now+ms+wait+off, ms), tapeGivingUp(1, true), claim))
			})
		}
	}
}

func TestRecordEdgesOfMemory(t *testing.T) {
	tapeEdge("grid/forgetting", func(d *driver) {
		d.apply(devicesDown(tapeAgent, "p/0"), devicesUp(tapeAgent, "p/0"), requests(tapeCell, ended(reprisev1.JobState_JOB_STATE_SUCCEEDED, nil)))
		d.seal(ms)
		d.sealAround(d.now + 10*tapeMinute)
		d.sealAround(11 * tapeMinute)
	})
	tapeEdge("grid/forgetting-results", func(d *driver) {
		for job := range model.JobID(40) {
			size := 100_000
			if job >= 38 {
				size = 1 << 20
			}
			d.apply(submit("ada", fmt.Sprint(job), program, nil), requests(model.CellOf(2+job, 0, lanes), ended(reprisev1.JobState_JOB_STATE_SUCCEEDED, make([]byte, size))))
		}
		d.seal(ms)
		d.sealAround(d.now + 10*tapeSecond)
	})
	tapeEdge("grid/many-faults", func(d *driver) {
		for id := range uint64(260) {
			down := &journalpb.DevicesDown{Devices: []string{"p/0"}, Detail: strings.Repeat("d", int(max(id, 258)-258)*17_000)}
			d.apply(requests(tapeCell, book(id+1, "p/0", ms), tapeGivingUp(id, true)),
				control(tapeAgent, &journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: down}}), devicesUp(tapeAgent, "p/0"))
		}
	})
	tapeEdge("heavy/grid-stored-programs", func(d *driver) {
		for i := range 6 {
			d.apply(submit("ada", "", &journalpb.Program{Bytecode: make([]byte, 6<<20+i)}, nil))
		}
		d.seal(ms)
	})
}

func TestRecordEdgesOfAdmission(t *testing.T) {
	tapeEdge("grid/names", func(d *driver) {
		for _, over := range []int{0, 1} {
			d.apply(
				submit("ada", "", program, &reprisev1.JobSpec{Name: strings.Repeat("n", 256+over)}),
				submit("ada", "", program, &reprisev1.JobSpec{Allow: slices.Repeat([]string{"a"}, 1024+over)}),
				submit("ada", "", program, &reprisev1.JobSpec{Parts: uint32(256 + over)}),
			)
		}
		d.apply(submit("ada", "", &journalpb.Program{Bytecode: make([]byte, 100_000)}, &reprisev1.JobSpec{Parts: 256, Links: []string{"s"}}))
		d.apply(submit("", "", program, nil), submit("ada", "", program, &reprisev1.JobSpec{OnFault: 9}), submit("ada", "", nil, nil),
			model.Input{Kind: model.KindControl, Source: journalSource, Body: []byte{0xff}}, requests(tapeCell, new(journalpb.Request)))
	})
	tapeEdge("heavy/grid-many-devices", func(d *driver) {
		d.apply(agentStart(agentSource(2, 0), "q", 16_385))
		d.seal(ms)
		d.apply(agentStart(agentSource(2, 1), "q", 16_384))
	})
	tapeEdge("heavy/grid-many-answers", func(d *driver) {
		provider := strings.Repeat("p", 250)
		d.apply(agentStart(agentSource(2, 0), provider, 1))
		var flood []*journalpb.Request
		for id := range uint64(7000) {
			flood = append(flood, book(id+1, provider+"/0", ms))
		}
		for job := range model.JobID(9) {
			d.apply(submit("ada", "", program, nil), requests(model.CellOf(2+job, 0, lanes), flood...))
		}
		d.seal(ms)
	})
}

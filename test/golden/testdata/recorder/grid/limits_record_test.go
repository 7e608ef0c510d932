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

// These tapes meet each limit exactly, and miss it by one on either side.

const second, minute = 1000 * ms, 60_000 * ms

var (
	agent1 = agentSource(1, 0)
	cell1  = model.CellOf(1, 0, lanes)
	nearby = []model.Time{-1, 0, 1}
)

// edge records a grid that has one device and one job, from one second.
func edge(name string, play func(d *driver)) {
	d := newDriver()
	d.apply(agentStart(agent1, "p", 1), submit("ada", "first", program, nil))
	d.seal(second)
	play(d)
	d.seal(ms)
	checkpoints := 100
	if strings.HasPrefix(name, "heavy/") {
		checkpoints = 3
	}
	keep.Tape(name, lastTape, checkpoints)
}

func (d *driver) sealAround(at model.Time) {
	for _, off := range nearby {
		d.seal(at + off - d.now)
	}
}

func bookAt(id uint64, at, length model.Time) *journalpb.Request {
	request := book(id, "p/0", length)
	request.GetBook().At = int64(at)
	return request
}

func giveUp(id uint64, forfeit bool) *journalpb.Request {
	set := &journalpb.ReservationSet{Ids: []uint64{id}}
	if forfeit {
		return &journalpb.Request{Kind: &journalpb.Request_Forfeit{Forfeit: set}}
	}
	return &journalpb.Request{Kind: &journalpb.Request_Release{Release: set}}
}

func TestRecordEdgesOfTheCalendar(t *testing.T) {
	for _, off := range nearby {
		edge(fmt.Sprintf("grid/longest%+d", off), func(d *driver) {
			now := d.now + ms
			d.apply(requests(cell1, bookAt(1, now+grid.Lead+off, ms), book(2, "p/0", grid.MaxWindow+off), bookAt(3, now+grid.Horizon+off, ms)))
		})
		for name, c := range map[string]struct{ before, gap model.Time }{"share": {2*second - grid.Lead + off, 10 * ms}, "length": {100 * second, 100*ms + off}} {
			edge(fmt.Sprintf("grid/left-%s%+d", name, off), func(d *driver) {
				movable := book(3, "p/0", 50*ms)
				movable.GetBook().Movable = true
				d.apply(requests(cell1, book(1, "p/0", c.before), book(2, "p/0", c.gap), movable, giveUp(2, false)))
				d.seal(ms)
				d.sealAround(d.now + grid.Lead + c.before - 60*ms)
			})
		}
		edge(fmt.Sprintf("grid/unshared%+d", off), func(d *driver) {
			spread := bookAt(1, d.now+ms+minute+off, ms)
			spread.GetBook().Spread = true
			d.apply(submit("ada", "", program, &reprisev1.JobSpec{Parts: 2}), requests(model.CellOf(2, 0, lanes), spread, giveUp(1, false)))
		})
		for _, wait := range []model.Time{second, second + grid.Lead} {
			edge(fmt.Sprintf("grid/loan-in-%d%+d", wait/ms, off), func(d *driver) {
				claim := &journalpb.Request{Kind: &journalpb.Request_Claim{Claim: book(2, "p/0", ms).GetBook()}}
				d.apply(requests(cell1, bookAt(1, d.now+ms+wait+off, ms), giveUp(1, true), claim))
			})
		}
	}
}

func TestRecordEdgesOfMemory(t *testing.T) {
	edge("grid/forgetting", func(d *driver) {
		d.apply(devicesDown(agent1, "p/0"), devicesUp(agent1, "p/0"), requests(cell1, ended(reprisev1.JobState_JOB_STATE_SUCCEEDED, nil)))
		d.seal(ms)
		d.sealAround(d.now + 10*minute)
		d.sealAround(11 * minute)
	})
	edge("grid/forgetting-results", func(d *driver) {
		for job := range model.JobID(40) {
			size := 100_000
			if job >= 38 {
				size = 1 << 20
			}
			d.apply(submit("ada", fmt.Sprint(job), program, nil), requests(model.CellOf(2+job, 0, lanes), ended(reprisev1.JobState_JOB_STATE_SUCCEEDED, make([]byte, size))))
		}
		d.seal(ms)
		d.sealAround(d.now + 10*second)
	})
	edge("grid/many-faults", func(d *driver) {
		for id := range uint64(260) {
			down := &journalpb.DevicesDown{Devices: []string{"p/0"}, Detail: strings.Repeat("d", int(max(id, 258)-258)*17_000)}
			d.apply(requests(cell1, book(id+1, "p/0", ms), giveUp(id, true)),
				control(agent1, &journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: down}}), devicesUp(agent1, "p/0"))
		}
	})
	edge("heavy/grid-stored-programs", func(d *driver) {
		for i := range 6 {
			d.apply(submit("ada", "", &journalpb.Program{Bytecode: make([]byte, 6<<20+i)}, nil))
		}
		d.seal(ms)
	})
}

func TestRecordEdgesOfAdmission(t *testing.T) {
	edge("grid/names", func(d *driver) {
		for _, over := range []int{0, 1} {
			d.apply(
				submit("ada", "", program, &reprisev1.JobSpec{Name: strings.Repeat("n", 256+over)}),
				submit("ada", "", program, &reprisev1.JobSpec{Allow: slices.Repeat([]string{"a"}, 1024+over)}),
				submit("ada", "", program, &reprisev1.JobSpec{Parts: uint32(256 + over)}),
			)
		}
		d.apply(submit("ada", "", &journalpb.Program{Bytecode: make([]byte, 100_000)}, &reprisev1.JobSpec{Parts: 256, Links: []string{"s"}}))
		d.apply(submit("", "", program, nil), submit("ada", "", program, &reprisev1.JobSpec{OnFault: 9}), submit("ada", "", nil, nil),
			model.Input{Kind: model.KindControl, Source: journalSource, Body: []byte{0xff}}, requests(cell1, new(journalpb.Request)))
	})
	edge("heavy/grid-many-devices", func(d *driver) {
		d.apply(agentStart(agentSource(2, 0), "q", 16_385))
		d.seal(ms)
		d.apply(agentStart(agentSource(2, 1), "q", 16_384))
	})
	edge("heavy/grid-many-answers", func(d *driver) {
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

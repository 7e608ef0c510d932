package grid_test

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	lanes = 2
	ms    = model.Time(time.Millisecond)
)

var (
	journalSource = model.SourceOf(model.NodeOf(model.Journal, 1), 1)
	program       = &journalpb.Program{Source: "source", Bytecode: []byte("bytecode")}
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// driver feeds a grid. Time starts at 0.
type driver struct {
	*grid.Grid
	now model.Time
	// semantics is that of its seals, or 0 for the latest.
	semantics uint32
	// overlap, if set, has each epoch run during a save, which must not notice.
	overlap testing.TB
	chained model.Epoch
	// leaps marks its seals.
	leaps bool
}

func newDriver() *driver { return &driver{Grid: grid.New()} }

func (d *driver) seal(after model.Time) *grid.Outcome {
	if d.overlap != nil {
		want, epoch, saving := d.Save(), d.Epoch(), d.BeginSave()
		defer func() {
			if !bytes.Equal(finish(saving), want) {
				d.overlap.Fatalf("epoch %d has leaked into the save of the one before", epoch+1)
			}
		}()
	}
	d.now += after
	return d.Seal(model.Seal{Epoch: d.Epoch() + 1, Time: d.now, Chained: d.chained, Lanes: lanes, Semantics: cmp.Or(d.semantics, model.Semantics), Leapt: d.leaps})
}

func finish(saving *grid.Saving) (saved []byte) {
	for !saving.Done() {
		saved = append(saved, saving.Step()...)
	}
	return saved
}

func (d *driver) apply(inputs ...model.Input) {
	for i := range inputs {
		d.Apply(&inputs[i])
	}
}

// reload replaces the grid by what it saves.
func (d *driver) reload(t testing.TB) {
	t.Helper()
	saved := d.Save()
	var err error
	d.Grid, err = grid.Load(saved)
	must(t, err)
	if !bytes.Equal(d.Save(), saved) {
		t.Fatalf("epoch %d saves differently once loaded", d.Epoch())
	}
}

func agentSource(number int, incarnation uint32) uint64 {
	return model.SourceOf(model.NodeOf(model.Agent, number), incarnation)
}

func control(source uint64, c *journalpb.Control) model.Input {
	return model.Input{Kind: model.KindControl, Source: source, Body: model.Marshal(c)}
}

func requests(cell model.CellID, list ...*journalpb.Request) model.Input {
	return model.Input{Kind: model.KindCrossing, Source: uint64(cell), Body: model.Marshal(&journalpb.Requests{Requests: list})}
}

func submit(owner, requestID string, p *journalpb.Program, spec *reprisev1.JobSpec) model.Input {
	return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
		Owner: owner, RequestId: requestID, Spec: spec, Program: p, ProgramHash: starts.ProgramHash(p),
	}}})
}

func allot(a *journalpb.Allotment) model.Input {
	return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Allotment{Allotment: a}})
}

func deviceNames(provider string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("%s/%d", provider, i))
	}
	return names
}

func agentStart(source uint64, provider string, devices int) model.Input {
	return agentOffers(source, provider, deviceNames(provider, devices))
}

// agentRestart is for an incarnation that has found the trace of the one before.
func agentRestart(source uint64, provider string, devices int) model.Input {
	return agentSays(source, &journalpb.AgentStart{Provider: provider, Predecessor: &journalpb.Started{Incarnation: source - 1}}, deviceNames(provider, devices))
}

func agentOffers(source uint64, provider string, devices []string) model.Input {
	return agentSays(source, &journalpb.AgentStart{Provider: provider}, devices)
}

func agentSays(source uint64, start *journalpb.AgentStart, devices []string) model.Input {
	for _, name := range devices {
		start.Devices = append(start.Devices, &reprisev1.Device{Name: name, Domain: reprisev1.Domain_DOMAIN_QUANTUM})
	}
	return control(source, &journalpb.Control{Kind: &journalpb.Control_AgentStart{AgentStart: start}})
}

func devicesDown(source uint64, names ...string) model.Input {
	return control(source, &journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: &journalpb.DevicesDown{Devices: names}}})
}

func devicesUp(source uint64, names ...string) model.Input {
	return control(source, &journalpb.Control{Kind: &journalpb.Control_DevicesUp{DevicesUp: &journalpb.DevicesUp{Devices: names}}})
}

func book(id uint64, device string, length model.Time) *journalpb.Request {
	return &journalpb.Request{Kind: &journalpb.Request_Book{Book: &journalpb.Book{Id: id, Device: device, Duration: int64(length)}}}
}

func ended(state reprisev1.JobState, result []byte) *journalpb.Request {
	return &journalpb.Request{Kind: &journalpb.Request_Ended{Ended: &journalpb.Ended{
		State: state, Result: &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: result}},
	}}}
}

func decisionsOf(t testing.TB, in model.Input) []*journalpb.Decision {
	t.Helper()
	var decisions journalpb.Decisions
	must(t, proto.Unmarshal(in.Body, &decisions))
	return decisions.Decisions
}

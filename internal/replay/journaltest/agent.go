package journaltest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// agent stands in for one provider. Its devices give random results inside
// their windows, and answer every command with {"sample": N}.
type agent struct {
	journal *Journal
	node    model.NodeID
	start   *journalpb.AgentStart
	source  uint64
	seqs    map[model.LaneID]uint64
	windows []*window
}

type window struct {
	*journalpb.Window
	commands []*meshpb.Output
}

// StartAgent starts a provider with devices "PROVIDER/0", "PROVIDER/1" and so
// on, in the next epoch. Calling it again for the same provider restarts its agent.
func (j *Journal) StartAgent(provider string, domain reprisev1.Domain, devices int) {
	a := j.agentOf(provider)
	if a == nil {
		a = &agent{journal: j, node: model.NodeOf(model.Agent, len(j.agents)+1)}
		j.agents = append(j.agents, a)
	}
	a.source, a.seqs = model.SourceOf(a.node, j.random.Uint32()), map[model.LaneID]uint64{}
	a.start = &journalpb.AgentStart{Provider: provider}
	for i := range devices {
		a.start.Devices = append(a.start.Devices, &reprisev1.Device{Name: fmt.Sprintf("%s/%d", provider, i), Domain: domain})
	}
	a.control(&journalpb.Control{Kind: &journalpb.Control_AgentStart{AgentStart: a.start}})
}

// Fail takes devices of one provider down in the next epoch, as one fault.
func (j *Journal) Fail(devices ...string) {
	j.agentOf(devices[0]).control(&journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: &journalpb.DevicesDown{Devices: devices}}})
}

// Restore brings devices of one provider back in the next epoch.
func (j *Journal) Restore(devices ...string) {
	j.agentOf(devices[0]).control(&journalpb.Control{Kind: &journalpb.Control_DevicesUp{DevicesUp: &journalpb.DevicesUp{Devices: devices}}})
}

func (j *Journal) agentOf(target string) *agent {
	provider, _, _ := strings.Cut(target, "/")
	if i := slices.IndexFunc(j.agents, func(a *agent) bool { return a.start.Provider == provider }); i >= 0 {
		return j.agents[i]
	}
	return nil
}

func (a *agent) input(kind model.Kind, to model.CellID, body []byte) model.Input {
	a.seqs[to.Lane()]++
	return model.Input{Kind: kind, Cell: to, Source: a.source, Seq: a.seqs[to.Lane()], Body: body}
}

func (a *agent) control(control *journalpb.Control) {
	a.journal.controls = append(a.journal.controls, a.input(model.KindControl, model.Grid, model.Marshal(control)))
}

func (a *agent) find(cell, id uint64) int {
	return slices.IndexFunc(a.windows, func(w *window) bool { return w.Cell == cell && w.Id == id })
}

func (a *agent) update(schedule *journalpb.Schedule) {
	for _, removed := range schedule.Removed {
		if i := a.find(removed.Cell, removed.Id); i >= 0 {
			a.windows = slices.Delete(a.windows, i, i+1)
		}
	}
	for _, added := range schedule.Added {
		if i := a.find(added.Cell, added.Id); i >= 0 {
			a.windows[i].Window = added
		} else {
			a.windows = append(a.windows, &window{Window: added})
		}
	}
}

func (a *agent) command(out *meshpb.Output) {
	if i := a.find(out.Cell, out.Reservation); i >= 0 {
		a.windows[i].commands = append(a.windows[i].commands, out)
	}
}

func (a *agent) produce() {
	j := a.journal
	now := int64(j.now())
	a.windows = slices.DeleteFunc(a.windows, func(w *window) bool {
		var body []byte
		add := func(item model.Item) {
			item.Reservation = w.Id
			body = item.Append(body)
		}
		switch {
		case w.End <= now:
			add(model.Item{Flags: model.FlagClosed})
		case w.Start <= now:
			for range j.ResultsPerEpoch {
				sample := j.random.Uint64()
				add(model.Item{Key: sample >> 32, Payload: binary.LittleEndian.AppendUint64(nil, sample)})
			}
			for _, c := range w.commands {
				add(model.Item{
					Flags: model.FlagJSON | model.FlagLast, Command: c.Number, Tag: c.Tag,
					Payload: fmt.Appendf(nil, `{"sample": %d}`, j.random.IntN(1000)),
				})
			}
			w.commands = nil
		}
		if body != nil {
			in := a.input(model.KindResults, model.CellID(w.Cell), body)
			in.Epoch = model.Epoch(w.Epoch)
			j.travel(in)
		}
		return w.End <= now
	})
}

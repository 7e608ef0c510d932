package journaltest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// agent stands in for one provider. Its devices give random results inside
// their windows, and answer every command with {"sample": N}, after one such shot if it is streamed.
type agent struct {
	journal *Journal
	node    model.NodeID
	start   *journalpb.AgentStart
	source  uint64
	seqs    map[model.LaneID]uint64
	// windows are in order of start.
	windows []*journalpb.Window
	// commands wait for their windows, which the agent may not have heard of yet.
	commands map[windowName][]*meshpb.Output
	// shotsGiven counts the slow shots of each command.
	shotsGiven map[*meshpb.Output]int
	// left is set while it is dead.
	left *journalpb.Started
}

type windowName struct{ cell, id uint64 }

// StartAgent starts a provider with devices "PROVIDER/0", "PROVIDER/1" and so
// on, in the next epoch. Calling it again for the same provider restarts its agent.
func (j *Journal) StartAgent(provider string, domain reprisev1.Domain, devices int) {
	a := j.agentOf(provider)
	if a == nil {
		a = &agent{journal: j, node: model.NodeOf(model.Agent, len(j.agents)+1), commands: map[windowName][]*meshpb.Output{}, shotsGiven: map[*meshpb.Output]int{}}
		j.agents = append(j.agents, a)
	}
	a.source, a.seqs = model.SourceOf(a.node, j.random.Uint32()), map[model.LaneID]uint64{}
	a.start = &journalpb.AgentStart{Provider: provider, Predecessor: a.left}
	if a.left != nil {
		a.left, a.windows = nil, nil
	}
	for i := range devices {
		a.start.Devices = append(a.start.Devices, &reprisev1.Device{Name: fmt.Sprintf("%s/%d", provider, i), Domain: domain})
	}
	a.control(&journalpb.Control{Kind: &journalpb.Control_AgentStart{AgentStart: a.start}})
}

// KillAgent ends a provider's results until its agent is started again, which then reports the trace that this returns.
func (j *Journal) KillAgent(provider string) *journalpb.Started {
	a := j.agentOf(provider)
	a.left = &journalpb.Started{Incarnation: a.source}
	return a.left
}

// SentIn returns the epochs of the commands that wait at a provider's agent, in order.
func (j *Journal) SentIn(provider string) (epochs []model.Epoch) {
	for _, commands := range j.agentOf(provider).commands {
		for _, out := range commands {
			epochs = append(epochs, model.Epoch(out.Epoch))
		}
	}
	slices.Sort(epochs)
	return epochs
}

// Fail takes devices of one provider down in the next epoch, as one fault.
func (j *Journal) Fail(devices ...string) { j.Report(&journalpb.DevicesDown{Devices: devices}) }

// Report is Fail for a provider that says more.
func (j *Journal) Report(down *journalpb.DevicesDown) {
	j.agentOf(down.Devices[0]).control(&journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: down}})
}

// ReportLapse has a provider's agent say in the next epoch that it has lacked news since some time.
func (j *Journal) ReportLapse(provider string, since model.Time) {
	heard := &journalpb.Heard{Lapse: &journalpb.Lapse{Start: int64(since), End: int64(j.Now())}}
	j.agentOf(provider).control(&journalpb.Control{Kind: &journalpb.Control_Heard{Heard: heard}})
}

// Confirm has a provider's agent answer, in the next epoch, a schedule that asked it to.
func (j *Journal) Confirm(provider string, epoch model.Epoch, sealed model.Time) {
	heard := &journalpb.Heard{Epoch: uint64(epoch), Through: int64(sealed), Prompt: true}
	j.agentOf(provider).control(&journalpb.Control{Kind: &journalpb.Control_Heard{Heard: heard}})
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

func (a *agent) update(schedule *journalpb.Schedule) {
	gone := map[windowName]bool{}
	for _, removed := range schedule.Removed {
		gone[windowName{removed.Cell, removed.Id}] = true
		delete(a.commands, windowName{removed.Cell, removed.Id})
	}
	for _, added := range schedule.Added {
		gone[windowName{added.Cell, added.Id}] = true
	}
	a.windows = slices.DeleteFunc(a.windows, func(w *journalpb.Window) bool { return gone[windowName{w.Cell, w.Id}] })
	for _, added := range schedule.Added {
		at := sort.Search(len(a.windows), func(i int) bool { return a.windows[i].Start > added.Start })
		a.windows = slices.Insert(a.windows, at, added)
	}
}

func (a *agent) command(out *meshpb.Output) {
	name := windowName{out.Cell, out.Reservation}
	a.commands[name] = append(a.commands[name], out)
}

func (a *agent) produce() {
	if a.left != nil {
		return
	}
	j := a.journal
	now := int64(j.Now())
	begun := sort.Search(len(a.windows), func(i int) bool { return a.windows[i].Start > now })
	open := slices.DeleteFunc(a.windows[:begun], func(w *journalpb.Window) bool {
		var body []byte
		commands := a.commands[windowName{w.Cell, w.Id}]
		delete(a.commands, windowName{w.Cell, w.Id})
		add := func(item model.Item) {
			item.Reservation = w.Id
			body = item.Append(body)
		}
		if w.End > now {
			for range j.ResultsPerEpoch {
				sample := j.random.Uint64()
				add(model.Item{Key: sample >> 32, Payload: binary.LittleEndian.AppendUint64(nil, sample)})
			}
			for i, c := range commands {
				if j.Endless != "" && strings.Contains(c.Payload.GetJson(), j.Endless) {
					continue
				}
				if j.Refused != "" && strings.Contains(c.Payload.GetJson(), j.Refused) {
					add(model.Item{Flags: model.FlagError | model.FlagLast, Command: c.Number, Tag: c.Tag, Payload: []byte("refused")})
					continue
				}
				if j.Drifts {
					body = model.SettingsItem(w.Id, fmt.Appendf(nil, `{"drift": %d}`, int(c.Number)+10*(a.shotsGiven[c]/2))).Append(body)
				}
				streams := strings.Contains(c.Payload.GetJson(), `"stream":true`)
				if streams && a.shotsGiven[c] < j.SlowShots {
					a.shotsGiven[c]++
					a.commands[windowName{w.Cell, w.Id}] = commands[i:]
					add(model.Item{
						Flags: model.FlagJSON, Command: c.Number, Tag: c.Tag, Key: uint64(a.shotsGiven[c]),
						Payload: fmt.Appendf(nil, `{"sample": %*d}`, j.ShotBytes, j.random.IntN(1000)),
					})
					break
				}
				if streams {
					add(model.Item{Flags: model.FlagJSON, Command: c.Number, Tag: c.Tag, Payload: fmt.Appendf(nil, `{"sample": %d}`, j.random.IntN(1000))})
				}
				if j.Drifts && strings.Contains(c.Payload.GetJson(), "long") {
					body = model.LaterSettingsItem(w.Id, c.Number, fmt.Appendf(nil, `{"drift": %d.5}`, c.Number)).Append(body)
				}
				add(model.Item{
					Flags: model.FlagJSON | model.FlagLast, Command: c.Number, Tag: c.Tag,
					Payload: fmt.Appendf(nil, `{"sample": %s%d}`, strings.Repeat(" ", j.SampleBytes), j.random.IntN(1000)),
				})
			}
		}
		over := w.End <= now || j.ClosesWithAnOutcome && len(commands) > 0 && w.End-now < int64(50*time.Millisecond)
		if over {
			add(model.Item{Flags: model.FlagClosed})
		}
		if body != nil {
			in := a.input(model.KindResults, model.CellID(w.Cell), body)
			in.Epoch = model.Epoch(w.Epoch)
			j.travel(in)
		}
		return over
	})
	a.windows = slices.Delete(a.windows, len(open), begun)
}

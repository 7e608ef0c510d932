package agent_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

const ms = time.Millisecond

var (
	journalNode = model.NodeOf(model.Journal, 1)
	agentAddr   = actor.Addr{Node: model.NodeOf(model.Agent, 1), Port: actor.PortMain}
	holder      = model.CellOf(1, 0, 1)
	neighbour   = model.CellOf(2, 0, 1)
	deviceNames = []string{"lab/q0", "lab/q1"}
)

// at is the wall clock that long into a run.
func at(d time.Duration) model.Time { return simnet.Origin + model.Time(d) }

// world is one agent, with a scripted driver and a stand-in for the journal and
// the grid. The stand-in seals every 10 ms.
type world struct {
	testing.TB
	sim     *simnet.Sim
	node    *simnet.Node
	journal *simnet.Node
	driver  *scriptedDriver
	trace   memoryTrace

	epoch     uint64
	schedule  *journalpb.Schedule
	unapplied []model.Input
	// stepped says that the test has taken over telling the time.
	stepped bool
	// frozen stops the seals, as an election in the control lane does.
	frozen bool
	seqs   map[[2]uint64]uint64 // by source and lane

	// askedAt is when the agent last asked who leads the holder's lane.
	askedAt time.Duration

	controls []*journalpb.Control
	items    []savedItem
	// revokedIn is the epoch of the latest revocation.
	revokedIn model.Epoch
}

type savedItem struct {
	model.Item
	cause model.Epoch
	part  int
}

func newWorld(t testing.TB, seed uint64) *world {
	w := &world{TB: t, sim: simnet.New(seed), schedule: &journalpb.Schedule{}, seqs: map[[2]uint64]uint64{}, driver: &scriptedDriver{t: t}}
	w.journal = w.sim.Add(journalNode, func(n *simnet.Node) {
		for _, port := range []actor.Port{actor.PortGrid, actor.LanePort(0), actor.LanePort(1)} {
			n.Spawn(port, func(env actor.Env) actor.Actor {
				return simnet.Func(func(from actor.Addr, msg any) { w.serve(env, from, msg) })
			})
		}
	})
	lane := &journalpb.LaneConfig{Replicas: []uint32{uint32(journalNode)}}
	topology := &journalpb.Topology{Nodes: []*journalpb.JournalNode{{Id: uint32(journalNode)}}, Lanes: []*journalpb.LaneConfig{lane, lane}}
	w.node = w.sim.Add(agentAddr.Node, func(n *simnet.Node) {
		w.driver.open, w.driver.running = [2]*agent.Window{}, nil
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor { return agent.Start{Trace: &w.trace}.New(env, topology, w.driver) })
	})
	w.seal()
	w.runTo(50 * ms)
	return w
}

func (w *world) runTo(d time.Duration) { w.sim.Run(d - w.sim.Now()) }

func (w *world) serve(env actor.Env, from actor.Addr, msg any) {
	if late, ok := msg.(*meshpb.OfferReply); ok { // A test has held it back.
		env.Send(agentAddr, late)
	}
	if question, ok := msg.(*meshpb.GetTime); ok && !w.stepped {
		env.Send(from, &meshpb.Time{Question: question, Time: int64(at(w.sim.Now()))})
	}
	if _, asks := msg.(*meshpb.WhoLeads); asks && env.Self().Port == actor.LanePort(holder.Lane()) {
		w.askedAt = w.sim.Now()
	}
	offer, ok := msg.(*meshpb.Offer)
	if !ok {
		return
	}
	reply := &meshpb.OfferReply{Id: offer.GetId(), Epoch: w.epoch + 1}
	defer func() { env.Send(from, reply) }()
	for in := range model.Inputs(offer.GetInputs()) {
		stream := [2]uint64{in.Source, uint64(in.Cell.Lane())}
		if in.Prev > w.seqs[stream] {
			w.Errorf("input %d claims that %d is acknowledged, but only %d are saved", in.Seq, in.Prev, w.seqs[stream])
		}
		switch {
		case in.Seq > w.seqs[stream]+1:
			reply.Status = meshpb.OfferReply_STATUS_GAP
			return
		case in.Seq == w.seqs[stream]+1:
			w.seqs[stream]++
			w.save(in)
		}
	}
}

func (w *world) save(in *model.Input) {
	if in.Kind == model.KindControl {
		w.unapplied = append(w.unapplied, *in)
		return
	}
	for body := in.Body; len(body) > 0; {
		item := savedItem{cause: in.Epoch, part: in.Cell.Part()}
		n, err := item.Read(body)
		if err != nil || in.Cell != model.CellOf(holder.Job(), item.part, 1) && in.Cell != neighbour {
			w.Fatalf("bad results for %v: %v", in.Cell, err)
		}
		w.items, body = append(w.items, item), body[n:]
	}
}

func (w *world) seal() {
	w.sim.After(10*ms, w.seal)
	if w.frozen {
		return
	}
	w.epoch++
	for _, in := range w.unapplied {
		w.apply(in)
	}
	w.unapplied = nil
	w.post(&meshpb.ScheduleUpdate{Epoch: w.epoch, Whole: true, Time: int64(at(w.sim.Now())), Schedule: proto.CloneOf(w.schedule)})
}

func (w *world) apply(in model.Input) {
	control := &journalpb.Control{}
	if err := proto.Unmarshal(in.Body, control); err != nil {
		w.Fatal(err)
	}
	w.controls = append(w.controls, control)
	w.schedule.Incarnation, w.schedule.AppliedSeq = in.Source, in.Seq
	w.takeDown(control.GetDevicesDown().GetDevices()...)
	w.schedule.Down = slices.DeleteFunc(w.schedule.Down, func(name string) bool {
		return slices.Contains(control.GetDevicesUp().GetDevices(), name)
	})
}

func (w *world) takeDown(devices ...string) {
	w.schedule.Down = append(w.schedule.Down, devices...)
	w.schedule.Added = slices.DeleteFunc(w.schedule.Added, func(window *journalpb.Window) bool {
		revoked := slices.Contains(devices, window.GetDevice())
		if revoked {
			w.revokedIn = model.Epoch(w.epoch)
		}
		return revoked
	})
}

func (w *world) post(msg any) { w.journal.Post(agentAddr, msg) }

// tellTime steps the agent's clock, by saying that logical time is that far ahead.
func (w *world) tellTime(ahead time.Duration) {
	w.stepped = true
	question := &meshpb.GetTime{Incarnation: w.schedule.Incarnation, Asked: int64(w.sim.Now())}
	w.post(&meshpb.Time{Question: question, Time: int64(at(w.sim.Now() + ahead))})
}

func (w *world) window(id uint64, device int, start, end time.Duration) *journalpb.Window {
	return &journalpb.Window{Cell: uint64(holder), Id: id, Device: deviceNames[device], Start: int64(at(start)), End: int64(at(end)), Epoch: w.epoch}
}

// grant adds a window, which the stand-in never removes when it ends.
func (w *world) grant(id uint64, device int, start, end time.Duration) {
	w.schedule.Added = append(w.schedule.Added, w.window(id, device, start, end))
}

func (w *world) command(reservation uint64, numbers ...uint64) {
	commands := &meshpb.Commands{}
	for _, number := range numbers {
		commands.Commands = append(commands.Commands, &meshpb.Command{Cell: uint64(holder), Reservation: reservation, Number: number, Tag: int64(number)})
	}
	w.post(commands)
}

// tell has the driver report something at once.
func (w *world) tell(news func(agent.Reporter)) {
	w.driver.news = append(w.driver.news, news)
	w.post(&meshpb.ControlDevice{})
	w.sim.RunUntil(time.Second, func() bool { return len(w.driver.news) == 0 })
}

// checkJournal compares the saved items, written "reservation:tag" or "reservation:closed".
func (w *world) checkJournal(want string) {
	w.Helper()
	var got []string
	for _, item := range w.items {
		label := fmt.Sprint(item.Tag)
		if item.Flags&model.FlagClosed != 0 {
			label = "closed"
		}
		got = append(got, fmt.Sprint(item.Reservation, ":", label))
	}
	if joined := strings.Join(got, " "); joined != want {
		w.Errorf("journal:\n got %s\nwant %s", joined, want)
	}
}

func (w *world) checkStarted(want ...string) {
	w.Helper()
	if !slices.Equal(w.driver.started, want) {
		w.Errorf("commands started: got %v, want %v", w.driver.started, want)
	}
}

// scriptedDriver has two devices, and checks what the agent promises a driver.
// Each command takes commandTime. With a period, device 0 also runs freely,
// and tags each result with its time in milliseconds.
type scriptedDriver struct {
	// polls are the times that it was given.
	polls    []model.Time
	t        testing.TB
	open     [2]*agent.Window
	outstays [2]*agent.Window
	sick     bool
	target   *reprisev1.DeviceTarget
	running  []runningCommand
	news     []func(agent.Reporter)

	period, next time.Duration
	holding      bool
	delivering   bool
	through      model.Time

	started     []string
	withdrawn   []uint64
	acquiredAt  []model.Time
	lost, saved int
	replies     []agent.Reply
}

const commandTime = 10 * ms

type runningCommand struct {
	*agent.Command
	done model.Time
}

func (d *scriptedDriver) Describe() (string, []*reprisev1.Device) {
	return "lab", []*reprisev1.Device{{Name: deviceNames[0]}, {Name: deviceNames[1]}}
}

func (d *scriptedDriver) Acquire(now model.Time, w *agent.Window) {
	if d.open[w.Device] != nil || now < w.Start || now >= w.End || model.SourceNode(w.Fence) != agentAddr.Node {
		d.t.Errorf("acquired %+v at %d, with %+v open", w, now, d.open[w.Device])
	}
	d.open[w.Device], d.acquiredAt = w, append(d.acquiredAt, now)
}

// Release leaves commands running, so that the agent must drop their answers.
func (d *scriptedDriver) Release(_ model.Time, w *agent.Window) {
	if d.open[w.Device] != w {
		d.t.Errorf("released %+v, which is not open", w)
	}
	d.open[w.Device] = nil
}

func (d *scriptedDriver) Start(now model.Time, c *agent.Command) {
	busy := slices.ContainsFunc(d.running, func(r runningCommand) bool { return r.Window == c.Window })
	if w := c.Window; busy || d.open[w.Device] != w || now < w.Start || now >= w.End {
		d.t.Errorf("started command %d of %+v at %d; busy: %v", c.Number, w, now, busy)
	}
	if c.Withdrawn {
		d.withdrawn = append(d.withdrawn, c.Number)
	}
	d.started = append(d.started, fmt.Sprint(c.Window.Reservation, ":", c.Number))
	d.running = append(d.running, runningCommand{c, now + model.Time(commandTime)})
}

func (d *scriptedDriver) Poll(now model.Time, report agent.Reporter) agent.Progress {
	d.polls = append(d.polls, now)
	for _, tell := range d.news {
		tell(report)
	}
	d.news = nil
	if !d.holding {
		d.through = now
		d.running = slices.DeleteFunc(d.running, func(r runningCommand) bool {
			if r.done <= now {
				report.Answer(r.Command, &agent.Result{At: r.done, Flags: model.FlagLast})
			}
			return r.done <= now
		})
		for ; d.period > 0 && at(d.next) < now; d.next += d.period {
			if report.Result(0, &agent.Result{At: at(d.next), Tag: d.next.Milliseconds()}) == nil {
				d.lost++
			}
		}
	}
	progress := agent.Progress{Through: d.through, Delivering: d.delivering || d.holding}
	if len(d.running) > 0 || d.period > 0 {
		progress.Next = now + model.Time(ms)
	}
	return progress
}

func (d *scriptedDriver) Control(_ model.Time, request *reprisev1.ControlDeviceRequest) error {
	if request.GetAction() != "" {
		return errors.New("no such action")
	}
	return nil
}

func (d *scriptedDriver) Saved(_ model.Time, _ *agent.Window, results int) { d.saved += results }

func (*scriptedDriver) RepliesLost(model.Time) {}

func (d *scriptedDriver) Reply(_ model.Time, reply agent.Reply) { d.replies = append(d.replies, reply) }

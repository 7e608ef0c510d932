package trials

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/runner"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// steady sends numbered commands until it is finished, and returns their errors. A command's number is not used again, whatever its outcome.
const steady = `
def operate(device, parent):
    window, n = book(device, 3600), 0
    while True:
        n += 1
        outcome = run(window, "%d %d" % (job(), n))
        if outcome.error == "job_ended":
            return
        if not outcome.ok:
            send(parent, outcome.error)
            sleep(0.1)

def main(args):
    spawn(operate, args["device"], me(), domain = "quantum")
    errors = []
    while True:
        m = recv()
        if m.kind == "finish":
            return errors
        elif m.kind == "message":
            errors.append(m.value)
`

const (
	survivedStall, takeoverWithin = 8 * time.Second, 15 * time.Second
	// outlastsHold is how long a holder is cut off so that its standby takes over.
	outlastsHold = 18 * time.Second
)

// Standby has two machines serve one provider's equipment, in a cluster of its own. Their agents run in this process.
type Standby struct {
	Dir, Binary string
	// Brief leaves out all that waits for a lease.
	Brief bool

	pair
	equipment equipment
}

// equipment is what both machines reach. It has a device with short commands, and one with long ones.
type equipment struct {
	lengths [2]time.Duration

	mu    sync.Mutex
	users [2]int
	ran   map[string]bool
	// last is the machine that has started the latest short command, and started counts each device's.
	last    int
	started [2]int
	wrongs  []string
}

// Try drains, stops and stalls the holder, which must cost the jobs nothing. Then it cuts it off and kills it, which must never
// put two agents on a device, nor run a command twice.
func (s *Standby) Try(ctx context.Context, r *trace.Recorder) {
	s.equipment.lengths, s.equipment.ran = [2]time.Duration{20 * time.Millisecond, survivedStall + 2*time.Second}, map[string]bool{}
	if s.Brief {
		s.equipment.lengths[1] = time.Second
	}
	defer s.close(r)
	if !r.Must(trace.Recovery, "starting a cluster with a standby", s.open(ctx, s.Dir, s.Binary, s.runAgent)) {
		return
	}
	cluster := operator.Cluster{API: s.api}
	harmless := []mishap{
		{"a drain that a resume has overtaken", false, func(int) error { return s.drainLate(ctx) }},
		{"a drain", true, func(int) error { return cluster.Drain(ctx, theAgent, 0) }},
		{"a restart after may-stop", true, func(holder int) error {
			if err := s.restart(ctx, 1-holder, true); err != nil { // It was drained.
				return err
			}
			defer s.start(ctx, holder, true) // Any sooner, and it might be the one to take over.
			return errors.Join(cluster.AwaitMayStop(ctx, theAgent, false), s.halt(holder, nil), s.awaitCommands(ctx, 1-holder, 0))
		}},
		{"a second start without --standby", true, func(holder int) error { return s.restart(ctx, 1-holder, false) }},
	}
	if !s.Brief {
		harmless = append(harmless, mishap{"a stall of the link", false, func(holder int) error { return s.isolate(ctx, holder, survivedStall) }})
	}
	if s.play(ctx, r, reprisev1.OnFault_ON_FAULT_ABORT, harmless) && !s.Brief {
		s.play(ctx, r, reprisev1.OnFault_ON_FAULT_RETRY, []mishap{
			{"a long cut", true, func(holder int) error { return s.isolate(ctx, holder, outlastsHold) }},
			{"a death", true, func(holder int) error {
				began := time.Now()
				err := errors.Join(s.halt(holder, node.ErrDevicesLost), s.awaitCommands(ctx, 1-holder, 0))
				r.Try(trace.Timing, fmt.Sprint("a takeover within ", takeoverWithin), true, time.Since(began) <= takeoverWithin)
				s.start(ctx, holder, true)
				return err
			}},
		})
	}
	s.equipment.mu.Lock()
	defer s.equipment.mu.Unlock()
	r.Try(trace.Delivery, "what two machines did wrong to their equipment", "[]", fmt.Sprint(s.equipment.wrongs))
}

// mishap befalls the machine that has the devices. With moves, the other has them afterwards.
type mishap struct {
	name   string
	moves  bool
	befall func(holder int) error
}

// play runs a job on each device through some mishaps. One that aborts at a fault must see no error at all.
func (s *Standby) play(ctx context.Context, r *trace.Recorder, onFault reprisev1.OnFault, mishaps []mishap) bool {
	var jobs []uint64
	for device := range s.equipment.lengths {
		spec := &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"device": "alpha/d%d"}`, device), OnFault: onFault}
		job, err := s.api.Submit(ctx, &reprisev1.SubmitRequest{Filename: "steady.star", Source: steady, Spec: spec})
		if !r.Must(trace.Recovery, "submitting a steady job", err) {
			return false
		}
		jobs = append(jobs, job.Id)
	}
	if !r.Must(trace.Recovery, "the first commands", s.awaitCommands(ctx, -1, 0, 1)) {
		return false
	}
	for _, m := range mishaps {
		s.equipment.mu.Lock()
		holder := s.equipment.last
		s.equipment.mu.Unlock()
		next := holder
		if m.moves {
			next = 1 - holder
		}
		if !r.Must(trace.Recovery, "a standby before "+m.name, s.awaitStandby(ctx)) || !r.Must(trace.Recovery, m.name, m.befall(holder)) ||
			!r.Must(trace.Recovery, "going on after "+m.name, s.awaitCommands(ctx, next, 0, 1)) {
			return false
		}
	}
	for _, job := range jobs {
		_, err := s.api.Finish(ctx, job)
		ended, waiting := s.api.Wait(ctx, job)
		if r.Must(trace.Recovery, "finishing a steady job", errors.Join(err, waiting)) && onFault == reprisev1.OnFault_ON_FAULT_ABORT {
			r.Try(trace.Containment, "the errors of a job whose agent was drained or stalled", "[]", ended.GetResult().GetJson()+ended.Error)
		}
	}
	return true
}

func (s *Standby) runAgent(ctx context.Context, i int, standby bool) error {
	options := node.Options{
		Cluster: s.cluster.Cluster, ID: theAgent, DataDir: s.cluster.Resolve(fmt.Sprint("machine-", i)), Standby: standby,
		Dial: map[model.NodeID]string{}, Log: slog.New(slog.DiscardHandler),
		Driver: func(provider string) (agent.Driver, error) { return s.equipment.driver(provider, i), nil },
	}
	for _, j := range s.cluster.Journals {
		options.Dial[config.ID(j.Name)] = s.injector.Route(linkOf(i), config.ID(j.Name), j.Mesh)
	}
	return node.Run(ctx, options)
}

// drainLate prepares a drain as a client would, and sends it only after a resume.
func (s *Standby) drainLate(ctx context.Context) error {
	drain := &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: theAgent.String()}}, FromVersion: new(uint64)}
	refused := func() error {
		response, err := client.CallSlow(ctx, s.api, time.Second, client.API.ChangeTopology, drain)
		if err == nil && !response.Stale {
			return fmt.Errorf("a drain from version %x was answered with %v", drain.GetFromVersion(), response)
		} else if err == nil {
			drain.FromVersion = &response.TopologyVersion
		}
		return err
	}
	resume := &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Resume{Resume: theAgent.String()}}
	return errors.Join(load.Await(ctx, refused), operator.Cluster{API: s.api}.Change(ctx, resume), refused())
}

func (s *Standby) isolate(ctx context.Context, i int, length time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	return s.injector.Inject(ctx, workload.Isolate, linkOf(i))
}

// awaitCommands waits until each of some devices has started another, and unless machine is -1, for that to be the one at work.
func (s *Standby) awaitCommands(ctx context.Context, machine int, devices ...int) error {
	e := &s.equipment
	e.mu.Lock()
	before := e.started
	e.mu.Unlock()
	return load.Await(ctx, func() error {
		e.mu.Lock()
		defer e.mu.Unlock()
		for _, device := range devices {
			if e.started[device] == before[device] || machine >= 0 && e.last != machine {
				return fmt.Errorf("machine %d has started no command on device %d", machine, device)
			}
		}
		return nil
	})
}

type equipmentDriver struct {
	*runner.Driver
	*equipment
	machine int
}

func (e *equipment) driver(provider string, machine int) agent.Driver {
	var devices []*reprisev1.Device
	for i := range e.lengths {
		devices = append(devices, &reprisev1.Device{Name: fmt.Sprintf("%s/d%d", provider, i), Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 1})
	}
	return equipmentDriver{runner.New(provider, devices), e, machine}
}

func (d equipmentDriver) Start(now model.Time, command *agent.Command) {
	d.Launch(now, command, func(t *runner.Task) {
		device := command.Window.Device
		defer d.use(device, command.Payload.GetJson())()
		select {
		case <-time.After(d.lengths[device]):
			t.Answer(model.FlagLast|model.FlagJSON, 0, []byte("{}"))
		case <-t.Work().Done():
			t.Answer(model.FlagLast|model.FlagTimeout, 0, nil)
		}
	})
}

func (d equipmentDriver) use(device int, command string) (done func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.users[device]++; d.users[device] > 1 {
		d.wrongs = append(d.wrongs, fmt.Sprintf("command %s began beside another on device %d", command, device))
	}
	if d.ran[command] {
		d.wrongs = append(d.wrongs, fmt.Sprintf("command %s ran twice", command))
	}
	d.ran[command], d.last = true, d.machine
	d.started[device]++
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.users[device]--
	}
}

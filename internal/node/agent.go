package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/simulated"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/monitor"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// StartAgent puts a driver's devices into a cluster, with no data folder and no metrics. It evicts any other incarnation. The caller closes the node.
func StartAgent(o Options, credentials *pki.Credentials, driver agent.Driver) (*live.Node, error) {
	members := access.NewMembers(o.Cluster.Topology())
	mesh, err := o.startAgent(credentials, members, driver, agent.Start{})
	if err == nil {
		monitor.Start(monitor.Config{Mesh: mesh, Members: members, Seeds: o.seeds(), Release: o.Release, ClockID: o.clockID()})
	}
	return mesh, err
}

func (o *Options) startAgent(credentials *pki.Credentials, members *access.Members, driver agent.Driver, start agent.Start) (*live.Node, error) {
	mesh, err := live.Start(o.meshConfig(credentials, members))
	if err != nil {
		return nil, err
	}
	if waker, wakes := driver.(agent.Waker); wakes {
		waker.WakeWith(func() { mesh.Post(actor.Addr{Node: mesh.ID(), Port: actor.PortMain}, agent.Wake{}) })
	}
	mesh.Spawn(actor.PortMain, func(env actor.Env) actor.Actor { return start.New(env, members.Topology(), driver) })
	return mesh, nil
}

func (o *Options) newDriver(provider string) (agent.Driver, error) {
	if o.Driver != nil {
		return o.Driver(provider)
	}
	at := slices.IndexFunc(o.Cluster.Agents, func(a config.Agent) bool { return config.ID(a.Name) == o.ID })
	if at < 0 {
		return nil, fmt.Errorf("%s has no [[agent]] named %s; a provider's own devices are served with the Go or Python kit", o.Cluster.Path(), o.ID)
	}
	devices := o.Cluster.Agents[at]
	return simulated.New(simulated.Config{
		Provider: provider, Quantum: devices.Quantum, Analog: devices.Analog, Qubits: devices.Qubits, Settings: devices.Settings,
	})
}

// agentProcess stands by and holds the devices in turn. Each turn has a mesh of its own.
type agentProcess struct {
	Options
	credentials *pki.Credentials
	members     *access.Members
	fs          disk.FS
	// trace may be nil.
	trace agent.Trace
}

func runAgent(ctx context.Context, o Options, credentials *pki.Credentials, members *access.Members, fs disk.FS) error {
	p := agentProcess{Options: o, credentials: credentials, members: members, fs: fs}
	candidate := agent.Candidate{Release: o.Release, Insists: !o.Standby}
	if o.Driver == nil { // A wrong configuration must not wait for the takeover. Simulated devices hold nothing until they run.
		driver, err := o.newDriver(credentials.Provider)
		if err != nil {
			return err
		}
		_, candidate.Devices = driver.Describe()
	} else if o.Devices != nil {
		candidate.Devices = o.Devices(credentials.Provider)
	}
	candidate.Machine, _ = os.Hostname() // It is only shown.
	if trace, err := o.ownTrace(); err == nil {
		p.trace, candidate.Ended = trace, trace.Left().GetIncarnation()
		defer trace.closeAfter(ctx)
	} else {
		o.Log.Info("if this agent crashes, even commands that it has not begun get outcome_unknown", "cause", err)
	}
	for {
		err := p.standBy(ctx, candidate)
		turn, comes := errors.AsType[*agent.Turn](err)
		if !comes {
			return err
		}
		if turn.Claim != nil {
			turn.Claim.OutwaitsWindows = o.MayNotStop && !candidate.Insists
		}
		if err = p.hold(ctx, candidate, turn); !candidate.GoesOnAfter(turn, err) {
			return err
		} else if ctx.Err() != nil {
			return nil
		}
		o.Log.Info("standing by", "handed_over", !errors.Is(err, agent.ErrSuperseded))
	}
}

func (p *agentProcess) takeSeat() (*live.Node, error) {
	config := p.meshConfig(p.credentials, p.members)
	config.Standby = true
	return live.Start(config)
}

// startDriver tells the grid meanwhile that this process lives, if the devices' first check takes a while.
func (p *agentProcess) startDriver(candidate agent.Candidate) (agent.Driver, error) {
	const aWhile = 100 * time.Millisecond
	started := make(chan struct{})
	defer close(started)
	announcing := time.AfterFunc(aWhile, func() {
		if mesh, err := p.takeSeat(); err == nil { // Or else the grid waits no longer than for any successor.
			defer mesh.Close()
			mesh.Spawn(actor.PortMain, func(env actor.Env) actor.Actor { return agent.NewStarter(env, p.members.Topology(), candidate) })
			<-started
		}
	})
	defer announcing.Stop()
	return p.newDriver(p.credentials.Provider)
}

func (p *agentProcess) standBy(ctx context.Context, candidate agent.Candidate) error {
	mesh, err := p.takeSeat()
	if err != nil {
		return err
	}
	defer mesh.Close()
	mesh.Spawn(actor.PortMain, func(env actor.Env) actor.Actor { return agent.NewStandby(env, p.members.Topology(), candidate) })
	return p.watch(ctx, monitor.Config{Mesh: mesh, Members: p.members}, p.fs)
}

func (p *agentProcess) hold(ctx context.Context, candidate agent.Candidate, turn *agent.Turn) error {
	driver, err := p.startDriver(candidate)
	if err != nil {
		return err
	}
	if closer, ok := driver.(interface{ Close() }); ok {
		defer closer.Close()
	}
	mesh, err := p.startAgent(p.credentials, p.members, driver, agent.Start{Turn: *turn, Trace: p.trace, StopsWithin: p.StopsWithin, MayNotStop: p.MayNotStop})
	if err != nil {
		return err
	}
	defer mesh.Close()
	defer p.leave(ctx, mesh)
	return p.watch(ctx, monitor.Config{Mesh: mesh, Members: p.members}, p.fs)
}

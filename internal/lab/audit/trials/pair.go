package trials

import (
	"context"
	"errors"
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/nodefault"
	"github.com/reprise-grid/reprise/internal/node/local"
)

// pair is a cluster of its own, whose one agent has two machines. Their agents run in this process.
type pair struct {
	cluster  *local.Cluster
	injector *nodefault.Injector
	api      *client.Client
	machines [2]machine
	serve    func(ctx context.Context, machine int, standby bool) error
}

// machine is one process of the agent.
type machine struct {
	stop    context.CancelCauseFunc
	stopped chan error
}

var theAgent = model.NodeOf(model.Agent, 1)

func (p *pair) open(ctx context.Context, dir, binary string, serve func(context.Context, int, bool) error) (err error) {
	p.serve = serve
	if p.cluster, err = local.Create(dir, local.Shape{Providers: []string{"alpha"}, Lanes: 1, Workers: 2}); err != nil {
		return err
	}
	p.cluster.Binary, p.injector = binary, nodefault.Attach(p.cluster)
	if err := errors.Join(p.cluster.Start(ctx), p.cluster.StopNode(theAgent)); err != nil {
		return err
	}
	api, err := p.cluster.Client()
	if err != nil {
		return err
	}
	p.api = api.RetryingFor(load.Patience)
	p.start(ctx, 0, false) // It replaces the simulated devices, which a standby may not.
	if err := p.awaitHolder(ctx, 0); err != nil {
		return err
	}
	p.start(ctx, 1, true)
	return p.awaitStandby(ctx)
}

func (p *pair) close(r *trace.Recorder) {
	for i := range p.machines {
		r.Must(trace.Recovery, "stopping an agent", p.halt(i, nil))
	}
	if p.api != nil {
		p.api.Close()
	}
	if p.cluster != nil {
		r.Must(trace.Recovery, "stopping the cluster with a standby", p.cluster.Stop())
		p.injector.Close()
	}
}

// linkOf is the name by which the injector knows a machine's links.
func linkOf(machine int) model.NodeID { return model.NodeOf(model.Agent, 100+machine) }

func (p *pair) start(ctx context.Context, i int, standby bool) {
	ctx, stop := context.WithCancelCause(ctx)
	stopped := make(chan error, 1)
	p.machines[i] = machine{stop, stopped}
	go func() { stopped <- p.serve(ctx, i, standby) }()
}

// halt is a SIGTERM, or with node.ErrDevicesLost a crash.
func (p *pair) halt(i int, cause error) error {
	m := p.machines[i]
	if p.machines[i] = (machine{}); m.stop == nil {
		return nil
	}
	m.stop(cause)
	return <-m.stopped
}

func (p *pair) restart(ctx context.Context, i int, standby bool) error {
	defer p.start(ctx, i, standby)
	return p.halt(i, nil)
}

func (p *pair) awaitStandby(ctx context.Context) error { return p.awaitHolder(ctx, 1) }

func (p *pair) awaitHolder(ctx context.Context, standbys int) error {
	return load.Await(ctx, func() error {
		status, err := operator.Cluster{API: p.api}.Status(ctx)
		for _, n := range status.GetNodes() {
			if n.Holding.GetState() == reprisev1.Holding_STATE_HOLDING && len(n.Holding.Standbys) == standbys {
				return nil
			}
		}
		return errors.Join(fmt.Errorf("the cluster shows no holder with %d standbys", standbys), err)
	})
}

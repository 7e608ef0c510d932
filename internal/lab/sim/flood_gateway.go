package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

const (
	// In the calm, the quiet owner is answered within quietWithin, and the hog within hogWithin: a leader holds nothing for over 2 s.
	quietWithin = 250 * time.Millisecond
	hogWithin   = 2500 * time.Millisecond
)

// floodGateway stands in for one gateway. It has no door, so every try reaches the leader.
type floodGateway struct {
	*flood
	env      actor.Env
	producer *producer.Producer
	queue    []*request
	// busy counts the tries and the questions that are under way.
	busy int
}

func (f *flood) spawnGateways(n *simnet.Node) {
	for i := range f.gateways {
		g := &floodGateway{flood: f}
		f.gateways[i] = g
		n.Spawn(actor.PortTemporary+actor.Port(i), func(env actor.Env) actor.Actor {
			g.env, g.producer = env, producer.New(env, f.world.topology)
			env.After(hogEvery, act{})
			return g
		})
	}
}

// done reports whether every try has been answered, and the workers are through with the messages.
func (f *flood) done() bool {
	return f == nil || len(f.unrun) == 0 && !slices.ContainsFunc(f.gateways[:], func(g *floodGateway) bool { return g.busy+len(g.queue) > 0 })
}

func (g *floodGateway) Receive(from actor.Addr, msg any) {
	if _, due := msg.(act); !g.producer.Receive(from, msg) && due {
		for _, r := range g.queue {
			g.offer(r)
		}
		g.queue = nil
		g.env.After(hogEvery, msg)
	}
}

func (g *floodGateway) Flush() { g.producer.Flush() }

func (g *floodGateway) offer(r *request) {
	w := g.world
	began, repeat := w.net.Now(), r.acceptedAt != 0
	calm := g.calm != nil
	g.busy++
	g.producer.Offer(&producer.Request{
		Lane: r.input.Cell.Lane(), Inputs: r.input.Append(nil), Sender: r.owner, Wanted: func() bool { return true },
		Done: func(epoch model.Epoch, err error) {
			g.busy--
			_, refused := errors.AsType[producer.BusyError](err)
			switch took := w.net.Now() - began; {
			case !calm:
			case r.owner == quiet && (err != nil || took > quietWithin):
				w.violated(Admission, "%s was not served beside the hog: after %v, its error was %v", r.name, took, err)
			case took > hogWithin:
				w.violated(Admission, "%s was held for %v", r.name, took)
			}
			switch {
			case err == nil && r.acceptedAt == 0:
				g.accept(r, epoch)
			case !repeat:
			case r.tag == 0 && errors.Is(err, producer.ErrBusy):
				g.askGrid(r)
			case r.tag != 0 && (refused || calm && errors.Is(err, producer.ErrBusy)):
				w.violated(Admission, "a repeat of %s, which had been accepted, was refused: %v", r.name, err)
			}
			if repeat {
				w.result.Coverage.Repeats++
			}
		},
	})
}

// askGrid is what a gateway does before it passes on the refusal of a start. This one had been accepted, so the grid must have its job.
func (g *floodGateway) askGrid(r *request) {
	answered := false
	query := &meshpb.GridQuery{Query: &journalpb.Query{Kind: &journalpb.Query_RequestIds{
		RequestIds: &journalpb.RequestNames{Names: []*journalpb.RequestName{{Owner: r.owner, RequestId: r.name}}},
	}}}
	g.busy++
	g.questions++
	g.env.Spawn(actor.PortTemporary+actor.Port(len(g.gateways)+g.questions), func(env actor.Env) actor.Actor {
		env.After(0, act{})
		return simnet.Func(func(_ actor.Addr, msg any) {
			if answered {
				return
			}
			m, _ := msg.(*meshpb.GridAnswer)
			if answered = m != nil; !answered {
				env.Send(actor.Addr{Node: model.NodeID(pick(env.Rand(), g.producer.Replicas(model.ControlLane)...)), Port: actor.PortGrid}, query)
				env.After(producer.RetryAfter, act{})
				return
			}
			if g.busy--; len(m.Answer.GetJobs()) == 0 && r.unknownIn == 0 {
				r.unknownIn = model.Epoch(max(m.Answer.GetEpoch(), 1))
			}
		})
	})
}

package audit

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// offerer is an agent that skips the schedule, and offers whatever it is told to.
type offerer struct{ *producer.Producer }

func (o offerer) Receive(from actor.Addr, msg any) {
	if request, ok := msg.(*producer.Request); ok {
		o.Offer(request)
	} else {
		o.Producer.Receive(from, msg)
	}
}

// offerAsStranger is a trials.OfferResults for an agent that has no device.
func (c *cluster) offerAsStranger(ctx context.Context, in model.Input) error {
	const afterImpostors = 100
	id := c.agents[len(c.agents)-1] + afterImpostors
	credentials, err := c.issue(pki.Identity{Node: id, Provider: "stranger"})
	if err != nil {
		return err
	}
	mesh, err := live.Start(live.Config{TLS: credentials, Peers: c.MeshAddresses(), Log: discard})
	if err != nil {
		return err
	}
	defer mesh.Close()
	mesh.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
		offers := producer.New(env, c.Topology())
		offers.Refresh()
		return offerer{offers}
	})
	in.Source, in.Seq = model.SourceOf(id, rand.Uint32()), 1
	done := make(chan error, 1)
	for {
		mesh.Post(actor.Addr{Node: id, Port: actor.PortMain}, &producer.Request{
			Lane: in.Cell.Lane(), Inputs: in.Append(nil), Wanted: func() bool { return true }, Done: func(_ model.Epoch, err error) { done <- err },
		})
		select {
		case err := <-done:
			// It starts from the founders, which may be gone. Like any agent, it tries until it has found the lane.
			if !errors.Is(err, producer.ErrNoMajority) {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Package trial tries other shares on recorded requests.
//
// A job cannot be run again in other windows, since no device has given results for those. So only the grid runs, on the
// recorded inputs, and stand-ins hold the turns: each for as long as its job did, whenever the queue gives it.
package trial

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Passes is how many times Shares goes through the epochs.
const Passes = 2

// Shares returns each researcher's waits for the requests of some epochs, under the recorded shares and under others.
// Both come from stand-ins, so only the shares make them differ. It calls step for each epoch of each pass.
func Shares(ctx context.Context, src history.Source, from, through model.Epoch, shares map[string]float64, step func()) ([]*reprisev1.TriedWaits, error) {
	held, starts := holds{}, map[model.Epoch][]grid.PlannedStart{}
	follow := held.follower(step)
	err := rederive.Grid(ctx, src, from, through, func(seal model.Seal, outcome *grid.Outcome) error {
		if started := grid.PlannedStarts(seal.Epoch, outcome.Jobs); started != nil {
			starts[seal.Epoch] = started
		}
		return follow(seal, outcome)
	})
	if err != nil {
		return nil, err
	}
	var worlds [2]*world
	for i := range worlds {
		g, err := rederive.GridAt(ctx, src, from-1)
		if err != nil {
			return nil, err
		}
		g.Prescribe(starts) // Otherwise a job might start after its recorded requests.
		worlds[i] = newWorld(g, held)
	}
	recorded, tried := worlds[0], worlds[1]
	// Recorded changes to these names then find other versions standing, and are rejected.
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		control := &journalpb.Control{Kind: &journalpb.Control_Allotment{Allotment: &journalpb.Allotment{Name: name, Share: shares[name]}}}
		tried.grid.ApplyUnstamped(&model.Input{Kind: model.KindControl, Source: model.SourceOf(model.NodeOf(model.Journal, 1), 1), Body: model.Marshal(control)})
	}
	err = src.Tape(ctx, model.Grid, from, through, func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			if in.Kind == model.KindSeal {
				step()
			}
			if err := cmp.Or(recorded.apply(*in), tried.apply(*in)); err != nil {
				return err
			}
		}
		return nil
	})
	return compare(recorded, tried), err
}

// owner is whose a request is.
type owner struct{ project, researcher string }

type tally struct {
	requests, unserved uint32
	total, longest     model.Time
}

func (t tally) waits() *reprisev1.Waits {
	mean := t.total / model.Time(max(t.requests, 1))
	return &reprisev1.Waits{Mean: durationpb.New(time.Duration(mean)), Longest: durationpb.New(time.Duration(t.longest)), Unserved: t.unserved}
}

func compare(recorded, tried *world) (all []*reprisev1.TriedWaits) {
	before, after := recorded.finish(), tried.finish()
	for o, t := range before {
		all = append(all, &reprisev1.TriedWaits{Project: o.project, Researcher: o.researcher, Requests: t.requests, Recorded: t.waits(), Tried: after[o].waits()})
	}
	change := func(w *reprisev1.TriedWaits) time.Duration {
		return (w.Tried.Mean.AsDuration() - w.Recorded.Mean.AsDuration()).Abs()
	}
	slices.SortFunc(all, func(a, b *reprisev1.TriedWaits) int {
		return cmp.Or(cmp.Compare(change(b), change(a)), cmp.Compare(a.Project, b.Project), cmp.Compare(a.Researcher, b.Researcher))
	})
	return all
}

package gateway

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

const (
	// recallFor bounds the search for a session that its lane may have forgotten. Past it, the messages are refused.
	recallFor = 2 * time.Second
	// A search of up to shortSearch epochs fails only if its node is in trouble, so another is worth trying.
	shortSearch     = 10_000
	parallelRecalls = 16
)

// saveRecalling waits for a piece to be saved. If a lane cannot tell whether some of its messages are repeats, the journal is asked.
func (g *Gateway) saveRecalling(ctx context.Context, saving *uplink.Saving, inputs map[model.LaneID][]byte, left *leftovers) (uplink.Saved, error) {
	saved, err := saving.Wait(ctx)
	for found, giveUp := (uplink.Saved{}), time.Now().Add(recallFor); ; {
		doubt, forgotten := errors.AsType[*producer.ForgottenError](err)
		if !forgotten {
			if found.Repeated {
				saved.Add(found)
			}
			return saved, err
		}
		lane := doubt.Cell.Lane()
		last, failure := g.recall(ctx, giveUp, doubt, inputs[lane])
		if failure != nil {
			return saved, failure
		} else if last > 0 {
			found.Add(uplink.Saved{First: doubt.Through, Last: doubt.Through, Repeated: true})
		}
		if inputs[lane] = withoutRepeats(inputs[lane], doubt, last); len(inputs[lane]) == 0 {
			delete(inputs, lane)
		}
		saved, err = g.offer(ctx, inputs, left).Wait(ctx)
	}
}

// mayHaveForgotten returns a test of whether a lane may have dropped the sessions of a job, horizon and all. It does so once the job has ended.
func (g *Gateway) mayHaveForgotten() func(*outline) bool {
	const surelyKept = ledger.RetryPeriod / 2
	epoch, sealed := g.uplink.Jobs.Seal()
	now := g.uplink.Jobs.Now()
	outOfTouch := now.Sub(time.Unix(0, int64(sealed))) > surelyKept
	return func(job *outline) bool {
		return job.ended && epoch == 0 || epoch != 0 && (job.ended || outOfTouch) && now.Sub(job.submitted) > surelyKept
	}
}

// recallEnded takes out the messages to such jobs that the journal has. Their lanes would save them again, and they would be rejected.
func (g *Gateway) recallEnded(ctx context.Context, all pieces, jobs map[uint64]*outline) error {
	ended, forgotten := map[model.JobID]bool{}, g.mayHaveForgotten()
	for id, job := range jobs {
		if forgotten(job) {
			ended[model.JobID(id)] = true
		}
	}
	if len(ended) == 0 {
		return nil
	}
	now, err := g.query(ctx, &journalpb.Query{})
	if err != nil {
		return err
	}
	// The lane knows the sessions of the latest epochs, which its history may not have yet.
	through, giveUp := model.Epoch(max(now.Epoch, 2)-2), time.Now().Add(recallFor)
	for i := range all {
		p := &all[i]
		var mu sync.Mutex
		searches, ctx := errgroup.WithContext(ctx)
		searches.SetLimit(parallelRecalls)
		searched := map[model.CellID]bool{}
		for lane, messages := range maps.Clone(p.inputs) {
			for in := range model.Inputs(messages) {
				if !ended[in.Cell.Job()] || in.Epoch > through || searched[in.Cell] {
					continue
				}
				searched[in.Cell] = true
				doubt := &producer.ForgottenError{Cell: in.Cell, Through: through}
				searches.Go(func() error {
					last, err := g.recall(ctx, giveUp, doubt, messages)
					if err != nil {
						return err
					} else if last > 0 {
						mu.Lock()
						defer mu.Unlock()
						p.found = uplink.Saved{First: through, Last: through, Repeated: true}
						if p.inputs[lane] = withoutRepeats(p.inputs[lane], doubt, last); len(p.inputs[lane]) == 0 {
							delete(p.inputs, lane)
						}
					}
					return nil
				})
			}
		}
		if err := searches.Wait(); err != nil {
			return err
		}
	}
	return nil
}

var errPastDoubt = errors.New("the lane remembers all that is later")

// recall returns the highest number that the session of some messages to a cell had in the epochs in doubt, or 0. Its error is for the caller.
func (g *Gateway) recall(ctx context.Context, giveUp time.Time, doubt *producer.ForgottenError, messages []byte) (last uint64, _ error) {
	source, from := uint64(0), doubt.Through
	for in := range model.Inputs(messages) {
		if in.Cell == doubt.Cell {
			source, from = in.Source, min(from, in.Epoch)
		}
	}
	if job := g.known.peek(uint64(doubt.Cell.Job())); job != nil { // Earlier epochs may have expired.
		from = max(from, job.start)
	}
	ctx, cancel := context.WithDeadline(ctx, giveUp)
	defer cancel()
	err := g.history.Tape(ctx, doubt.Cell, from, doubt.Through, func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			if in.Kind == model.KindClient && in.Source == source {
				last = max(last, in.Seq)
			} else if in.Kind == model.KindMarker && doubt.Before != 0 {
				if marker, err := in.Seal(); err == nil && marker.Time > doubt.Before {
					return errPastDoubt
				}
			}
		}
		return nil
	})
	switch {
	case err == nil || errors.Is(err, errPastDoubt):
		return last, nil
	case from+shortSearch > doubt.Through:
		return 0, refuse(connect.CodeUnavailable, "the history of job %d does not say yet whether it has this message already: %v", doubt.Cell.Job(), err)
	}
	return 0, doubt
}

// withoutRepeats drops a cell's messages through a number, and places its others after the epochs in doubt.
func withoutRepeats(messages []byte, doubt *producer.ForgottenError, last uint64) (rest []byte) {
	for in := range model.Inputs(messages) {
		if in.Cell == doubt.Cell {
			if in.Seq <= last {
				continue
			}
			in.Prev, in.Epoch = max(in.Prev, last), max(in.Epoch, doubt.Through+1)
		}
		rest = in.Append(rest)
	}
	return rest
}

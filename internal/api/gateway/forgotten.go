package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

// recallFor bounds the search for a session that its lane may have forgotten. Past it, the messages are refused.
const recallFor = 2 * time.Second

// saveRecalling waits for a piece to be saved. If a lane cannot tell whether some of its messages are repeats, the journal is asked.
func (g *Gateway) saveRecalling(ctx context.Context, saving *uplink.Saving, inputs map[model.LaneID][]byte) (uplink.Saved, error) {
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
			return saved, err
		} else if last > 0 {
			found.Add(uplink.Saved{First: doubt.Through, Last: doubt.Through, Repeated: true})
		}
		if inputs[lane] = withoutRepeats(inputs[lane], doubt, last); len(inputs[lane]) == 0 {
			delete(inputs, lane)
		}
		saved, err = g.uplink.Offer(inputs).Wait(ctx)
	}
}

var errPastDoubt = errors.New("the lane remembers all that is later")

// recall returns the highest number that the session of some messages to a cell had in the epochs in doubt, or 0.
func (g *Gateway) recall(ctx context.Context, giveUp time.Time, doubt *producer.ForgottenError, messages []byte) (last uint64, _ error) {
	source, from := uint64(0), doubt.Through
	for in := range model.Inputs(messages) {
		if in.Cell == doubt.Cell {
			source, from = in.Source, min(from, in.Epoch)
		}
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
	if errors.Is(err, errPastDoubt) {
		return last, nil
	}
	return last, err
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

package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

// recallFor bounds one attempt's search for the sessions that a lane may have forgotten. Past it, the messages are refused, and a retry goes on from there.
const recallFor = 2 * time.Second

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
		streams := g.doubtedWith(doubt, inputs[doubt.Cell.Lane()])
		if failure := g.recall(ctx, giveUp, streams); failure != nil {
			return saved, failure
		}
		dropRepeats(inputs, streams, &found)
		saved, err = g.offer(ctx, inputs, left).Wait(ctx)
	}
}

// doubtedWith returns the stream that a lane has named, and then those of some messages that it may name next. It names only one in each round.
// A live job's is left until then, as it is seldom forgotten, and may be years long.
func (g *Gateway) doubtedWith(doubt *producer.ForgottenError, messages []byte) []*doubted {
	streams := g.streamsOf(messages, func(cell model.CellID) bool { return cell == doubt.Cell })
	for _, s := range streams {
		s.needed, s.least, s.through, s.before = true, doubt.Through, doubt.Through, doubt.Before
	}
	if doubt.Before != 0 {
		return streams
	}
	for _, s := range g.streamsOf(messages, func(cell model.CellID) bool {
		job := g.known.peek(uint64(cell.Job()))
		return cell != doubt.Cell && (job == nil || job.ended)
	}) {
		s.least, s.through = doubt.Through, max(doubt.Through, surelyInHistory(g.uplink.Jobs.Epoch()))
		streams = append(streams, s)
	}
	return streams
}

// surelyInHistory leaves out the latest epochs. A lane knows the sessions of those, and its history may not have them yet.
func surelyInHistory(now uint64) model.Epoch { return model.Epoch(max(now, 2) - 2) }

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
	giveUp := time.Now().Add(recallFor)
	for i := range all {
		var streams []*doubted
		for _, messages := range all[i].inputs {
			streams = append(streams, g.streamsOf(messages, func(cell model.CellID) bool { return ended[cell.Job()] })...)
		}
		for _, s := range streams {
			s.needed, s.through = true, surelyInHistory(now.Epoch)
		}
		if err := g.recall(ctx, giveUp, streams); err != nil {
			return err
		}
		dropRepeats(all[i].inputs, streams, &all[i].found)
	}
	return nil
}

// dropRepeats drops the messages that searches have found, and places their streams' others after the epochs that were searched.
func dropRepeats(inputs map[model.LaneID][]byte, streams []*doubted, found *uplink.Saved) {
	searched, rests := map[model.CellID]*doubted{}, map[model.LaneID][]byte{}
	for _, s := range streams {
		if s.err != nil {
			continue
		} else if searched[s.cell], rests[s.cell.Lane()] = s, nil; s.read.last > 0 {
			found.Add(uplink.Saved{First: s.read.lastBy, Last: s.read.lastBy, Repeated: true})
		}
	}
	for lane, rest := range rests {
		for in := range model.Inputs(inputs[lane]) {
			if s := searched[in.Cell]; s != nil && in.Seq <= s.read.last {
				continue
			} else if s != nil {
				in.Prev, in.Epoch = max(in.Prev, s.read.last), max(in.Epoch, s.searchedThrough+1)
			}
			rest = in.Append(rest)
		}
		if inputs[lane] = rest; len(rest) == 0 {
			delete(inputs, lane)
		}
	}
}

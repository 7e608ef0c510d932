package horizon

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// Lanes are read stepEpochs at a time, and an extract ends with the step that takes it past extractBytes.
	stepEpochs   = 512
	extractBytes = 16 << 20
	// extractEpochs bounds the markers that a reader unpacks at once.
	extractEpochs = 1 << 16
	// mostNamed jobs stand in an error.
	mostNamed = 20
)

// copier adds to a record the extracts of the epochs that it passes.
type copier struct {
	*Collector
	record *historypb.Horizon

	// The rest is the open extract. span is nil while there is none.
	span    *historypb.Extract
	markers map[model.LaneID][]byte
	cells   map[model.CellID]*historypb.CellPast
	bytes   int
}

// copyOut reads each lane once, and only in the epochs in which it ran a kept job.
func (c *Collector) copyOut(ctx context.Context, base, record *historypb.Horizon) error {
	late, err := c.lateEpochs(ctx, base, record)
	if err != nil {
		return err
	}
	after := base.GetEpoch()
	running := slices.DeleteFunc(slices.Clone(record.Jobs), func(job *historypb.KeptJob) bool { return !ranIn(job, after+1, record.Epoch) })
	running = append(running, late...)
	out := &copier{Collector: c, record: record}
	for {
		jobs, from, through := nextStep(running, after+1, record.Epoch)
		if len(jobs) == 0 {
			return out.flush(ctx)
		} else if err := out.step(ctx, jobs, from, through); err != nil {
			return stuckOn(jobs, from, through, err)
		}
		after = through
	}
}

// nextStep returns the next epochs in which any of some jobs ran, and those jobs. It begins and ends with one of them running, so that a loss beside them stops nothing.
func nextStep(all []*historypb.KeptJob, earliest, latest uint64) (jobs []*historypb.KeptJob, from, through uint64) {
	from = latest + 1
	for _, job := range all {
		if ranIn(job, earliest, latest) {
			from = min(from, max(earliest, job.StartEpoch))
		}
	}
	if from > latest {
		return nil, from, latest
	}
	latest = min(latest, from+stepEpochs-1)
	for _, job := range all {
		if ranIn(job, from, latest) {
			jobs, through = append(jobs, job), max(through, min(latest, cmp.Or(job.EndEpoch, latest)))
		}
	}
	return jobs, from, through
}

// stuckOn names the jobs that an operator must give up if their history is gone for good. A collector never decides that.
func stuckOn(jobs []*historypb.KeptJob, from, through uint64, err error) error {
	var ids []uint64
	for _, job := range jobs[:min(len(jobs), mostNamed)] {
		ids = append(ids, job.Id)
	}
	err = fmt.Errorf("copy epochs %d to %d of the kept jobs %v: %w", from, through, ids, err)
	if cluster.Damaged(err) || errors.Is(err, history.ErrExpired) {
		return fmt.Errorf("%w. If that is for good, cancel and unhold those jobs, and move the horizon past their end", err)
	}
	return err
}

func (c *copier) step(ctx context.Context, jobs []*historypb.KeptJob, from, through uint64) error {
	if c.span != nil && c.span.ThroughEpoch+1 < from {
		if err := c.flush(ctx); err != nil {
			return err
		}
	}
	if c.span == nil {
		c.markers, c.cells, c.bytes = map[model.LaneID][]byte{}, map[model.CellID]*historypb.CellPast{}, 0
	}
	lanes := map[model.LaneID]bool{}
	for _, job := range jobs {
		for _, id := range job.Cells {
			cell := model.CellID(id)
			if lanes[cell.Lane()] = true; c.cells[cell] == nil {
				c.cells[cell] = new(historypb.CellPast)
			}
		}
		if job.StartEpoch == job.EndEpoch && job.LateEpoch == 0 {
			if err := c.copySubmission(ctx, job); err != nil {
				return fmt.Errorf("job %d: %w", job.Id, err)
			}
		}
	}
	times, err := c.Source.Times(ctx, model.Epoch(from), model.Epoch(through))
	if err != nil {
		return err
	}
	for _, at := range times {
		c.markers[model.ControlLane] = binary.LittleEndian.AppendUint64(c.markers[model.ControlLane], uint64(at))
	}
	for _, lane := range slices.Sorted(maps.Keys(lanes)) {
		if err := c.copyLane(ctx, lane, model.Epoch(from), model.Epoch(through)); err != nil {
			return err
		}
	}
	if c.span == nil {
		c.span = &historypb.Extract{FromEpoch: from}
	}
	c.span.ThroughEpoch, c.span.Time = through, int64(times[len(times)-1])
	if c.bytes < extractBytes && through-c.span.FromEpoch < extractEpochs {
		return nil
	}
	return c.flush(ctx)
}

// copySubmission keeps the program and the items of a job that has no cells, such as an array.
func (c *copier) copySubmission(ctx context.Context, kept *historypb.KeptJob) error {
	answer, err := c.Catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: kept.Id}}, model.Epoch(kept.StartEpoch))
	if err != nil || len(answer.Jobs) == 0 || !answer.Jobs[0].Unstarted {
		return err
	}
	submit, err := debugger.NewSession(c.Source, nil, nil).Submission(ctx, answer.Jobs[0])
	if errors.Is(err, history.ErrExpired) || errors.Is(err, debugger.ErrNoInput) { // Its readers could not have found it either.
		return nil
	} else if err != nil {
		return err
	}
	in := model.Input{Kind: model.KindControl, Body: model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: submit}})}
	c.cells[model.CellID(kept.Cells[0])] = &historypb.CellPast{Epochs: []uint64{kept.StartEpoch}, Inputs: [][]byte{in.Append(nil)}}
	c.bytes += len(in.Body)
	return nil
}

func (c *copier) copyLane(ctx context.Context, lane model.LaneID, from, through model.Epoch) error {
	var epoch model.Epoch
	err := c.Source.Lane(ctx, lane, from, through, true, func(inputs []byte) error {
		for in, packed := range model.Inputs(inputs) {
			if in.Kind == model.KindMarker {
				epoch, c.markers[lane], c.bytes = in.Epoch, append(c.markers[lane], packed...), c.bytes+len(packed)
			} else if past := c.cells[in.Cell]; past != nil {
				whole, err := history.WithProgram(ctx, c.Source, packed)
				if err != nil {
					return fmt.Errorf("%v: %w", in.Cell, err)
				}
				if len(past.Epochs) == 0 || past.Epochs[len(past.Epochs)-1] != uint64(epoch) {
					past.Epochs, past.Inputs = append(past.Epochs, uint64(epoch)), append(past.Inputs, nil)
				}
				last := &past.Inputs[len(past.Inputs)-1]
				*last, c.bytes = append(*last, whole...), c.bytes+len(whole)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.Source.LaneDigests(ctx, lane, from, through, func(digests []model.CellDigest) error {
		for _, d := range digests {
			if past := c.cells[d.Cell]; past != nil {
				past.Digests, c.bytes = model.AppendDigests(past.Digests, d), c.bytes+len(d.Digest)
			}
		}
		return nil
	})
}

// flush ends the open extract.
func (c *copier) flush(ctx context.Context) error {
	if c.span == nil {
		return nil
	}
	d := new(draft)
	for _, lane := range slices.Sorted(maps.Keys(c.markers)) {
		d.add(&d.table.Markers, uint64(lane), c.markers[lane])
	}
	for _, cell := range slices.Sorted(maps.Keys(c.cells)) {
		d.add(&d.table.Cells, uint64(cell), model.Marshal(c.cells[cell]))
	}
	extract, err := d.write(ctx, c.Archive, c.record.Number, c.span)
	c.record.Extracts, c.span = append(c.record.Extracts, extract), nil
	return err
}

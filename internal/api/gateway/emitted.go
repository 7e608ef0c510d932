package gateway

import (
	"context"
	"slices"
	"strconv"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/history/records"
)

const (
	// parallelMetrics logs are read at once for one request.
	parallelMetrics = 8
	// numbersAtOnce fill one response.
	numbersAtOnce = 1 << 14
)

// ReadMetric streams the numbers that some jobs have emitted under one name.
func (g *Gateway) ReadMetric(ctx context.Context, r *connect.Request[reprisev1.ReadMetricRequest], stream *connect.ServerStream[reprisev1.ReadMetricResponse]) error {
	caller := access.CallerOf(ctx)
	if r.Msg.Name == "" {
		return invalid("name is missing; give the one that the jobs pass to emit")
	} else if err := firstInvalid(atMost("the number of jobs", len(r.Msg.Jobs), MaxPage)); err != nil {
		return err
	} else if err := g.door.hold(caller, openReplays, 1); err != nil {
		return err
	}
	defer g.door.release(caller, openReplays, 1)
	var sending sync.Mutex
	send := func(response *reprisev1.ReadMetricResponse) error {
		sending.Lock()
		defer sending.Unlock()
		return stream.Send(response)
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(parallelMetrics)
	for _, id := range slices.Compact(slices.Sorted(slices.Values(r.Msg.Jobs))) {
		readers.Go(func() error { return g.readMetric(ctx, id, r.Msg.Name, send) })
	}
	return readers.Wait()
}

func (g *Gateway) readMetric(ctx context.Context, id uint64, name string, send func(*reprisev1.ReadMetricResponse) error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	job, err := g.job(ctx, id)
	if err != nil || job.State == reprisev1.JobState_JOB_STATE_REFUSED || job.Unstarted {
		return err
	} else if job.Expired {
		return send(&reprisev1.ReadMetricResponse{Job: id, Expired: true})
	}
	piece := &reprisev1.ReadMetricResponse{Job: id}
	flush := func() error {
		full := piece
		piece = &reprisev1.ReadMetricResponse{Job: id, Offset: full.Offset + uint64(len(full.Values))}
		return send(full)
	}
	query := records.Query{Request: &reprisev1.LogsRequest{Job: id, Kinds: []string{"telemetry"}}, Job: job}
	return g.streamLogs(ctx, query, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			seconds := block.Time.AsTime().Sub(job.SubmittedAt.AsTime()).Seconds()
			for _, x := range emitted(block, name) {
				if piece.Values, piece.Seconds = append(piece.Values, x), append(piece.Seconds, seconds); len(piece.Values) < numbersAtOnce {
					continue
				} else if err := flush(); err != nil {
					return err
				}
			}
		}
		return flush()
	})
}

// emitted returns a block's numbers of one name.
func emitted(block *reprisev1.Block, name string) (numbers []float64) {
	for _, record := range block.Records {
		t := record.GetTelemetry()
		if t.GetName() != name {
			continue
		}
		for _, n := range t.Ints {
			numbers = append(numbers, float64(n))
		}
		if numbers = append(numbers, t.Floats...); t.Value == nil {
			continue
		} else if x, err := strconv.ParseFloat(t.Value.GetJson(), 64); err == nil {
			numbers = append(numbers, x)
		}
	}
	return numbers
}

package gateway

import (
	"bufio"
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
	"github.com/reprise-grid/reprise/internal/replay/evidence/telemetry"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const exportPieceBytes = 256 << 10

// ExportJob streams a job's evidence file.
func (g *Gateway) ExportJob(ctx context.Context, r *connect.Request[reprisev1.ExportJobRequest], stream *connect.ServerStream[reprisev1.ExportJobResponse]) error {
	caller := access.CallerOf(ctx)
	if err := g.door.hold(caller, openReplays, 1); err != nil {
		return err
	}
	defer g.door.release(caller, openReplays, 1)
	job, err := unlessLost(unlessExpired(g.wholeJob(ctx, r.Msg.Job)))
	switch {
	case err != nil:
		return err
	case job.Spec.GetArray() != nil && !final(job):
		return refuse(connect.CodeFailedPrecondition, "job %d is an array, which can be exported once it has ended", job.Id)
	case mustHaveRun(job) != nil && (job.Spec.GetArray() == nil || job.Members == nil):
		return mustHaveRun(job)
	case g.signer == nil:
		return refuse(connect.CodeFailedPrecondition, "%s has no signing key; ask an operator", g.node.ID())
	}
	out := bufio.NewWriterSize(&pieceWriter{send: func(offset uint64, data []byte) error {
		return stream.Send(&reprisev1.ExportJobResponse{Offset: offset, Data: data})
	}}, exportPieceBytes)
	if err := evidence.WriteLinked(ctx, out, g.history, job, g.signer(), g.earlierJobs(ctx), g.neededFiles(ctx, job)); cluster.Damaged(err) {
		return connect.NewError(connect.CodeDataLoss, err)
	} else if err != nil {
		return err
	}
	return out.Flush()
}

// earlierJobs leaves out those that have expired or lost their results, or that the caller may not see. There may be thousands, so it asks the grid only once.
func (g *Gateway) earlierJobs(ctx context.Context) evidence.Earlier {
	present := sync.OnceValues(func() (*journalpb.Answer, error) { return g.query(ctx, &journalpb.Query{}) })
	return func(id uint64) (*reprisev1.Job, evidence.Files, error) {
		answer, err := present()
		if err == nil {
			answer, err = g.catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}}, answer)
		}
		if err != nil || len(answer.Jobs) == 0 || answer.Jobs[0].Expired || answer.Jobs[0].ResultOmitted {
			return nil, nil, err
		}
		noteRead(ctx, id, answer.Jobs[0].Owner)
		return answer.Jobs[0], g.neededFiles(ctx, answer.Jobs[0]), nil
	}
}

// ExportTelemetry streams a job's telemetry as Parquet, which a client reads far faster than it parses records.
func (g *Gateway) ExportTelemetry(ctx context.Context, r *connect.Request[reprisev1.ExportTelemetryRequest], stream *connect.ServerStream[reprisev1.ExportTelemetryResponse]) error {
	names := r.Msg.Names
	if err := firstInvalid(atMost("the number of names", len(names), maxNames)); err != nil {
		return err
	}
	// A writer holds a whole group of rows, so exports are limited as replays are.
	caller := access.CallerOf(ctx)
	if err := g.door.hold(caller, openReplays, 1); err != nil {
		return err
	}
	defer g.door.release(caller, openReplays, 1)
	slices.Sort(names)
	unwanted := func(each *reprisev1.Record) bool {
		_, named := slices.BinarySearch(names, each.GetTelemetry().GetName())
		return len(names) > 0 && !named
	}
	if len(names) == 0 && r.Msg.Job != 0 {
		job, err := unlessExpired(g.wholeJob(ctx, r.Msg.Job))
		if err != nil {
			return err
		}
		unwanted = telemetry.NotEmittedBy(job)
	} else if own, err := g.emitsAsSessions(ctx, r.Msg.Job, names); err != nil {
		return err
	} else if own {
		unnamed := unwanted
		unwanted = func(each *reprisev1.Record) bool {
			return unnamed(each) || each.GetTelemetry().GetName() == record.SessionsName && !record.IsEmitted(each.GetTelemetry())
		}
	}
	pieces := &pieceWriter{send: func(offset uint64, data []byte) error {
		return stream.Send(&reprisev1.ExportTelemetryResponse{Offset: offset, Data: data})
	}}
	table := telemetry.NewParquet(pieces)
	var rows []telemetry.Row
	request := &reprisev1.LogsRequest{Job: r.Msg.Job, Kinds: []string{"telemetry"}}
	err := g.readLogs(ctx, records.Query{Request: request}, func(response *reprisev1.LogsResponse) error {
		rows = rows[:0]
		for _, block := range response.Blocks {
			block.Records = slices.DeleteFunc(block.Records, unwanted)
			rows = telemetry.Rows(rows, block)
		}
		if _, err := table.Write(rows); err != nil {
			return err
		}
		return pieces.send(pieces.offset, nil)
	})
	if err != nil {
		return err
	}
	return table.Close()
}

// emitsAsSessions reports whether one of the names is that of the sessions' log, and a job's script has values of its own under it.
func (g *Gateway) emitsAsSessions(ctx context.Context, id uint64, names []string) (emits bool, _ error) {
	if id == 0 || !slices.Contains(names, record.SessionsName) {
		return false, nil
	}
	job, err := unlessExpired(g.wholeJob(ctx, id))
	if err != nil || record.ManifestOf(job.Spec) == nil {
		return false, err
	}
	err = g.readLogs(ctx, records.Query{Request: &reprisev1.LogsRequest{Job: id, Kinds: []string{"telemetry"}}}, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			emits = emits || slices.ContainsFunc(block.Records, func(each *reprisev1.Record) bool {
				return each.GetTelemetry().GetName() == record.SessionsName && record.IsEmitted(each.GetTelemetry())
			})
		}
		return nil
	})
	return emits, err
}

// pieceWriter sends a file in pieces of bounded size.
type pieceWriter struct {
	send   func(offset uint64, data []byte) error
	offset uint64
}

func (w *pieceWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, exportPieceBytes) {
		if err := w.send(w.offset, piece); err != nil {
			return 0, err
		}
		w.offset += uint64(len(piece))
	}
	return len(data), nil
}

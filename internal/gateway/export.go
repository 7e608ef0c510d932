package gateway

import (
	"bufio"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/access"
	"github.com/reprise-grid/reprise/internal/evidence"
)

const exportPieceBytes = 256 << 10

// ExportJob streams a job's evidence file.
func (g *Gateway) ExportJob(ctx context.Context, r *connect.Request[reprisev1.ExportJobRequest], stream *connect.ServerStream[reprisev1.ExportJobResponse]) error {
	caller := access.CallerOf(ctx)
	if err := g.door.hold(caller, openReplays, 1); err != nil {
		return err
	}
	defer g.door.release(caller, openReplays, 1)
	job, err := g.job(ctx, r.Msg.Job)
	switch {
	case err != nil:
		return err
	case job.State == reprisev1.JobState_JOB_STATE_REFUSED:
		return refuse(connect.CodeFailedPrecondition, "job %d was refused, so there is nothing to export; `reprise status` says why", job.Id)
	case g.signer == nil:
		return refuse(connect.CodeFailedPrecondition, "%s has no signing key; ask an operator", g.node.ID())
	}
	out := bufio.NewWriterSize(&pieceWriter{stream: stream}, exportPieceBytes)
	if err := evidence.Write(ctx, out, g.history, job, g.signer); err != nil {
		return err
	}
	return out.Flush()
}

type pieceWriter struct {
	stream *connect.ServerStream[reprisev1.ExportJobResponse]
	offset uint64
}

func (w *pieceWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, exportPieceBytes) {
		if err := w.stream.Send(&reprisev1.ExportJobResponse{Offset: w.offset, Data: piece}); err != nil {
			return 0, err
		}
		w.offset += uint64(len(piece))
	}
	return len(data), nil
}

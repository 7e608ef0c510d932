package restore

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func Examine(ctx context.Context, log *wal.Log, files disk.FS, request *historypb.ExamineRequest) (*historypb.ExamineResponse, error) {
	return laneLog{log, model.LaneID(request.Lane)}.examine(ctx, files, request)
}

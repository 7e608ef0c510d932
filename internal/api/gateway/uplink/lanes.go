package uplink

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A lane that does not answer delays a new stream by lanePatience. After a start it may be electing its leader, and has firstLanePatience.
const lanePatience, firstLanePatience = 200 * time.Millisecond, 2 * time.Second

// laneEpochs knows an epoch that each data lane has ended, and one that it has verified. An old answer is as safe as a fresh one, and only of less use.
type laneEpochs struct {
	mu              sync.Mutex
	askedAt         time.Time
	ended, verified []model.Epoch
}

// Ended returns an epoch, no later than the sealed one, in which no lane will put another message.
func (u *Uplink) Ended(sealed model.Epoch) model.Epoch {
	return u.lanes.endedByAll(sealed, len(u.Topology().Lanes)-1, func(ctx context.Context, lane model.LaneID) *reprisev1.LaneStatus {
		status, _ := AskLeader[*reprisev1.LaneStatus](ctx, u, lane, &meshpb.GetLaneStatus{}) // Its last answer stands.
		return status
	})
}

// endedByAll is given a way to ask for a lane's status, which is nil if it does not say.
func (l *laneEpochs) endedByAll(sealed model.Epoch, lanes int, ask func(context.Context, model.LaneID) *reprisev1.LaneStatus) model.Epoch {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lanes > len(l.ended) || time.Since(l.askedAt) > renewEvery {
		patience := lanePatience
		if l.ended == nil {
			patience = firstLanePatience
		}
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		l.ended = append(l.ended, make([]model.Epoch, max(0, lanes-len(l.ended)))...)
		l.verified = append(l.verified, make([]model.Epoch, len(l.ended)-len(l.verified))...)
		var asking sync.WaitGroup
		for i := range lanes {
			asking.Go(func() {
				status := ask(ctx, model.LaneID(i+1))
				l.ended[i] = max(l.ended[i]+1, model.Epoch(status.GetEpoch())) - 1
				l.verified[i] = max(l.verified[i], model.Epoch(status.GetVerifiedEpoch()))
			})
		}
		asking.Wait()
		l.askedAt = time.Now()
	}
	return min(sealed, slices.Min(l.ended))
}

// verifiedByAll goes by the answers that endedByAll has had.
func (l *laneEpochs) verifiedByAll() model.Epoch {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.verified) == 0 {
		return 0
	}
	return slices.Min(l.verified)
}

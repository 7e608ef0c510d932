package restore

import (
	"fmt"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// Unverified says how far each lane goes on after the hashes, from the control lane.
type Unverified struct {
	Lanes []LaneEnd `json:"lanes"`
}

// LaneEnd is a lane's last epoch. It is zero if the lane has none.
type LaneEnd struct {
	Epoch model.Epoch `json:"epoch"`
	Time  time.Time   `json:"time,omitzero"`
}

func unverifiedIn(plan *historypb.RecoveryPlan) *Unverified {
	if len(plan.Overhangs) == 0 {
		return nil
	}
	u := &Unverified{Lanes: make([]LaneEnd, len(plan.Overhangs))}
	for lane, overhang := range plan.Overhangs {
		if last := overhang.Last; last.Epoch > 0 {
			u.Lanes[lane] = LaneEnd{model.Epoch(last.Epoch), time.Unix(0, last.Time)}
		}
	}
	return u
}

func (u *Unverified) String() string {
	if u == nil {
		return ""
	}
	var text strings.Builder
	text.WriteString("Some lane had stalled or was archived less far, so the history goes on unverified. The new cluster verifies the rest once it runs.\n")
	for lane, end := range u.Lanes {
		if end.Epoch > 0 {
			fmt.Fprintf(&text, "Lane %d ends in epoch %d, sealed at %s.\n", lane, end.Epoch, end.Time.Format(time.RFC3339Nano))
		}
	}
	return text.String()
}

// GivenUp says how far the archive goes on after the restored history.
type GivenUp struct {
	Lanes []ArchivedEnd `json:"lanes"`
}

// ArchivedEnd is the time of the last epoch that an archive has of a lane.
type ArchivedEnd struct {
	Lane model.LaneID `json:"lane"`
	Time time.Time    `json:"time"`
}

// givenUp returns the lanes of which a stall has cost more than is usual.
func givenUp(cut archive.Cut, end End) *GivenUp {
	var lanes []ArchivedEnd
	for lane, archived := range cut.Times {
		restored := end.Time
		if end.Unverified != nil && end.Unverified.Lanes[lane].Epoch > 0 {
			restored = end.Unverified.Lanes[lane].Time
		}
		if at := time.Unix(0, archived); at.Sub(restored) > archive.UsualLoss {
			lanes = append(lanes, ArchivedEnd{model.LaneID(lane), at})
		}
	}
	if !cut.Overhangs || len(lanes) == 0 {
		return nil
	}
	return &GivenUp{lanes}
}

func (g *GivenUp) String() string {
	if g == nil {
		return ""
	}
	var ends []string
	for _, end := range g.Lanes {
		ends = append(ends, fmt.Sprintf("lane %d through %s", end.Lane, end.Time.Format(time.RFC3339)))
	}
	return fmt.Sprintf("Acknowledged inputs may be lost. The archive has %s, but that is given up, as it rests on entries of a stalled lane that never reached it.\n", strings.Join(ends, ", and "))
}

package restore

import (
	"context"
	"fmt"
	"math"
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

func unverifiedIn(overhangs []*historypb.Overhang) *Unverified {
	if len(overhangs) == 0 {
		return nil
	}
	u := &Unverified{Lanes: make([]LaneEnd, len(overhangs))}
	for lane, overhang := range overhangs {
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

// checkKeepsInputs returns an archive.ErrPartial if what is given up of those lanes holds an input.
func (s *source) checkKeepsInputs(ctx context.Context, g *GivenUp, overhangs []*historypb.Overhang) error {
	if g == nil {
		return nil
	}
	for _, end := range g.Lanes {
		plan := s.lane(end.Lane)
		kept := plan.cut
		if len(overhangs) > 0 {
			kept = overhangs[end.Lane].Last.Index
		}
		err := s.eachArchived(ctx, plan, kept, math.MaxUint64, func(_ uint64, entry []byte) error {
			for in := range model.Inputs(entry) {
				if in.Kind == model.KindClient || in.Kind == model.KindResults || in.Kind == model.KindControl {
					return fmt.Errorf("archive %s %w. %s. If a replica of that lane is left, start it, so that it archives its last entries. "+
						"To give up the later acknowledged inputs, add --partial", s.Archive().Location(), archive.ErrPartial, g.cause())
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *GivenUp) String() string {
	if g == nil {
		return ""
	}
	return fmt.Sprintf("Acknowledged inputs may be lost. %s, so that is given up.\n", g.cause())
}

func (g *GivenUp) cause() string {
	var ends []string
	for _, end := range g.Lanes {
		ends = append(ends, fmt.Sprintf("lane %d through %s", end.Lane, end.Time.Format(time.RFC3339)))
	}
	return fmt.Sprintf("The archive has %s, which rests on entries of another lane that never reached it, since that lane had stalled or its archiving was behind", strings.Join(ends, ", and "))
}

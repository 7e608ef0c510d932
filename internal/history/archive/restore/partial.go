package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// A cluster goes on from its latest checkpoints, and needs no earlier segment. So a partial restore keeps all that is left on both
// sides of a loss. Only if the loss lies after the checkpoints does the history end before it.

// Loss is a stretch of one lane that the archive has lost.
type Loss struct {
	Lane     model.LaneID `json:"lane"`
	Segments uint64       `json:"segments"`
	// FromEpoch and From are zero if the stretch begins the lane.
	FromEpoch model.Epoch `json:"from_epoch"`
	From      time.Time   `json:"from,omitzero"`
	// ThroughEpoch and Until are zero if the restored history ends before the stretch.
	ThroughEpoch model.Epoch `json:"through_epoch,omitzero"`
	Until        time.Time   `json:"until,omitzero"`
}

// Losses are what a restored history lacks.
type Losses struct {
	archive.Lacks
	Stretches []Loss `json:"stretches"`
	// Origin says that the record of the lineage's parent is lost, and with it all that the parent has.
	Origin bool `json:"origin"`
	// JobsThrough is the last job that the catalog may lack, or 0 if it is whole.
	JobsThrough uint64 `json:"jobs_through"`
	// RequestIDs says that the catalog cannot tell whether a request id is new.
	RequestIDs bool `json:"request_ids"`
}

// suggestPartial adds the way out to the failure of a restore that was not partial.
func suggestPartial(err error, partial bool) error {
	if !partial && (archive.IsLoss(err) || errors.Is(err, archive.ErrUnclaimed)) {
		return fmt.Errorf("%w. If objects are lost for good, add --partial to save the rest", err)
	}
	return err
}

// salvage opens the longest history that the archive can still give.
func salvage(ctx context.Context, location, lineage string, files disk.FS) (*source, error) {
	at, err := archive.Remains(ctx, location, lineage)
	if err != nil {
		return nil, err
	}
	var first error
	for {
		from, err := openSource(ctx, location, at, files)
		if err == nil {
			if err = from.checkWhole(); err == nil {
				return from, nil
			}
			err = errors.Join(err, from.Close())
		}
		if len(at.Lost) == 0 || !archive.IsLoss(err) {
			return nil, err
		}
		first = cmp.Or(first, err)
		if shortened, err := stopBeforeLoss(ctx, location, at); err != nil {
			return nil, err
		} else if !shortened {
			return nil, fmt.Errorf("nothing can be restored, as some shard has no whole checkpoint from which the segments go on: %w", first)
		}
	}
}

// checkWhole returns an error if a new log would need a segment that is gone. That includes the last inherited one, whose state it begins with.
func (s *source) checkWhole() error {
	for _, lane := range s.lanes {
		last, err := lane.index.Find((*historypb.Position).GetIndex, lane.last)
		if err != nil {
			return err
		}
		for _, h := range lane.index.Holes() {
			if h.To >= lane.inherited && h.From <= last.Number {
				return index.Gone(h)
			}
		}
	}
	return nil
}

// stopBeforeLoss ends an extent before the latest loss in it, if there is one with anything before it.
func stopBeforeLoss(ctx context.Context, location string, at *historypb.Origin) (shortened bool, _ error) {
	kept, _, err := archive.OpenAt(ctx, location, at)
	if err != nil {
		return false, err
	}
	defer kept.Close()
	var latest *historypb.Summary
	for _, h := range at.Lost {
		if h.From == 0 || int(h.Lane) >= len(at.Extent) || h.From >= at.Extent[h.Lane] {
			continue
		}
		before, err := kept.Summary(ctx, model.LaneID(h.Lane), h.From-1)
		if err != nil && !archive.IsLoss(err) {
			return false, err
		} else if before.GetEnd().GetEpoch() > latest.GetEnd().GetEpoch() {
			latest = before
		}
	}
	if latest != nil {
		at.Extent[latest.Lane] = latest.Number + 1
	}
	return latest != nil, nil
}

// losses describes what the source lacks, and a catalog that was made from it. It returns nil if both are whole.
func (s *source) losses(ctx context.Context, gap *historypb.Gap, lacks archive.Lacks) *Losses {
	if len(s.At.Lost) == 0 && gap == nil && lacks.Err() == nil {
		return nil
	}
	losses := &Losses{Lacks: lacks, JobsThrough: gap.GetLastJob(), RequestIDs: gap.GetLacksRequests()}
	for _, h := range s.At.Lost {
		if archive.IsOrigin(h) {
			losses.Origin = true
			continue
		}
		loss := Loss{Lane: model.LaneID(h.Lane), Segments: h.To - h.From}
		if before, err := s.Archive().Summary(ctx, loss.Lane, max(h.From, 1)-1); err == nil && h.From > 0 {
			loss.FromEpoch, loss.From = model.Epoch(before.End.Epoch), time.Unix(0, before.End.Time)
		}
		if after, err := s.Archive().Summary(ctx, loss.Lane, h.To); err == nil && loss.FromEpoch < s.End {
			loss.ThroughEpoch, loss.Until = model.Epoch(after.Start.Epoch), time.Unix(0, after.Start.Time)
		}
		losses.Stretches = append(losses.Stretches, loss)
	}
	return losses
}

func (l *Losses) String() string {
	var text strings.Builder
	for _, loss := range l.Stretches {
		fmt.Fprintf(&text, "Lane %d has lost %d of its segments, from ", loss.Lane, loss.Segments)
		if loss.FromEpoch == 0 {
			text.WriteString("its beginning")
		} else {
			fmt.Fprintf(&text, "epoch %d (%s)", loss.FromEpoch, loss.From.Format(time.RFC3339))
		}
		if loss.ThroughEpoch == 0 {
			text.WriteString(". The restored history ends before them.\n")
		} else {
			fmt.Fprintf(&text, " through epoch %d (%s). Logs and replays that need them fail.\n", loss.ThroughEpoch, loss.Until.Format(time.RFC3339))
		}
	}
	if len(l.Files) > 0 {
		fmt.Fprintf(&text, "The jobs %v have lost files.\n", l.Files)
	}
	if len(l.Pasts) > 0 {
		fmt.Fprintf(&text, "The jobs %v have lost history from before the horizon. Logs and replays that need it fail.\n", l.Pasts)
	}
	if l.Origin {
		text.WriteString("The lineage or an ancestor has lost its origin. If a recovery or a restore began that one, the history before that is left out.\n")
	}
	if l.JobsThrough > 0 {
		fmt.Fprintf(&text, "Some of the jobs up to %d, and their faults, may be missing from lists.\n", l.JobsThrough)
	}
	if l.RequestIDs {
		text.WriteString("Some request ids are lost, so the cluster cannot tell whether one of your own is new, and refuses it.\n")
	}
	return text.String()
}

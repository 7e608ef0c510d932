package keeper

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	watchDebtEvery = time.Second
	// A failed copy is read again from its beginning, so it rests for so many times as long as it took.
	failedCopyRest = 2
	// A failure stands until the next try has lasted twice as long, and this much more.
	failureSlack = 5 * time.Second
	// lossPatience is how long the operator has to put back what the old archive has lost, before the copy ends without it.
	lossPatience = time.Hour
)

type debt struct {
	from string
	// failure is that of this node's last try. It is over at until: by then the copy is going well, or is another node's.
	failure error
	until   time.Time
}

// shortfall is what each try since some time has lacked.
type shortfall struct {
	what  archive.Shortfall
	since time.Time
}

func (s shortfall) givenUp(now time.Time) archive.Shortfall {
	if now.Sub(s.since) < lossPatience {
		return ""
	}
	return s.what
}

// note takes the error of a try, and adds when the copy will end.
func (s *shortfall) note(err error, now time.Time) error {
	what, is := errors.AsType[archive.Shortfall](err)
	if what != s.what {
		*s = shortfall{what, now}
	}
	if !is {
		return err
	}
	return fmt.Errorf("%w; unless that is back by %s, the copy ends without it", err, s.since.Add(lossPatience).Format(time.RFC3339))
}

// CopyingFrom names the old archive while a restore's copy of it is unfinished.
func (k *Keeper) CopyingFrom() string {
	if owed := k.debt.Load(); owed != nil {
		return owed.from
	}
	return ""
}

// watchDebt returns once the archive needs no other. Lane 0's first replica that answers makes the copy that a restore has left to the cluster.
func (k *Keeper) watchDebt(ctx context.Context) {
	var lacking shortfall
	for ; ctx.Err() == nil; history.Sleep(ctx, watchDebtEvery) {
		owed, err := k.archive.Debt(ctx)
		if err != nil {
			continue // Archiving reports that.
		} else if owed == nil {
			k.debt.Store(nil)
			return
		}
		if known := k.debt.Load(); known == nil || known.failure == nil {
			k.debt.Store(&debt{from: owed.From})
		}
		if began := time.Now(); k.isFirstToAnswer(ctx) {
			givenUp := lacking.givenUp(began)
			if err = lacking.note(owed.Pay(ctx, givenUp), began); err == nil && givenUp != "" {
				k.config.Log.Warn("the copy of the history has ended without what the old archive has lost", "from", owed.From, "lacks", string(givenUp))
			}
			took := time.Since(began)
			rest := min(failedCopyRest*took, time.Minute)
			if k.debt.Store(&debt{owed.From, err, time.Now().Add(rest + 2*took + failureSlack)}); err != nil {
				history.Sleep(ctx, rest)
			}
		}
	}
}

func (k *Keeper) isFirstToAnswer(ctx context.Context) bool {
	lanes := k.config.Journal.Topology().GetLanes()
	if len(lanes) == 0 {
		return false
	}
	for _, node := range lanes[model.ControlLane].Replicas {
		if model.NodeID(node) == k.config.Self {
			return true
		}
		patience, cancel := context.WithTimeout(ctx, firstRecordWithin)
		_, err := k.source.StatusOn(patience, model.NodeID(node), model.ControlLane)
		if cancel(); err == nil {
			break
		}
	}
	return false
}

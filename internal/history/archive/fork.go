package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// Earlier releases kept every history in the root lineage. After a recovery they forked each lane, and named its later segments
// after the fork. Nothing writes a fork now, so the root lineage is what the last of them left.

func forkKey(lane model.LaneID, number int) string {
	return fmt.Sprintf("lane-%d/fork-%d", lane, number)
}

// Pin makes the lineage read as it did at an origin. Nothing else may be using it.
func (a *Archive) Pin(at *historypb.Origin) {
	a.pin, a.lost = at, at.GetLost()
	clear(a.forks)
}

// forksOf returns a lane's forks, oldest first.
func (a *Archive) forksOf(ctx context.Context, lane model.LaneID) ([]*historypb.Fork, error) {
	if err := a.connect(ctx); err != nil || a.Lineage() != Root {
		return nil, err
	}
	a.mu.Lock()
	forks, known := a.forks[lane]
	a.mu.Unlock()
	if known {
		return forks, nil
	}
	for a.pin == nil || int(lane) < len(a.pin.Forks) && len(forks) < int(a.pin.Forks[lane]) {
		next := new(historypb.Fork)
		if err := a.readMessage(ctx, forkKey(lane, len(forks)+1), next); a.pin == nil && errors.Is(err, ErrMissing) {
			break
		} else if err != nil {
			return nil, a.unreadable(err)
		}
		forks = append(forks, next)
	}
	// A folder that is not mounted has no forks, and that must not be remembered.
	held, err := a.holds(ctx, Root)
	if err = cmp.Or(err, a.Foreign(ctx)); err == nil && held {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.forks[lane] = forks
	}
	return forks, err
}

// forkHolding returns the number of the fork that a segment belongs to, or 0, and that fork's era.
func forkHolding(forks []*historypb.Fork, segment uint64) (number int, era uint64) {
	for number = len(forks); number > 0; number -= 1 + int(forks[number-1].Undone) {
		if fork := forks[number-1]; fork.Segments <= segment {
			return number, fork.Era
		}
	}
	return 0, 0
}

// checkFork keeps a log that a fork gave up from adding to that fork. Each of those recoveries began a later era of Raft's terms.
func (a *Archiver) checkFork(ctx context.Context, segment *historypb.Summary) error {
	forks, err := a.Archive.forksOf(ctx, a.Index.Lane)
	if _, era := forkHolding(forks, segment.Number); era > 0 {
		const eraShift = 32
		if term, _ := a.Term(a.Index.Lane, a.Index.Status().Position.Index); term>>eraShift < era {
			return errors.New("this node holds a history that the cluster gave up; keep a copy of its folder, and start it with an empty one")
		}
	}
	return err
}

// lastReturn says to where the root lineage last went back to its archive, or is nil.
func (a *Archive) lastReturn(ctx context.Context) (last *historypb.Origin, _ error) {
	for number := 1; ; number++ {
		next := new(historypb.Origin)
		if err := a.readMessage(ctx, fmt.Sprint("recovery-", number), next); errors.Is(err, ErrMissing) {
			return last, nil
		} else if err != nil {
			return nil, a.unreadable(err)
		}
		last = next
	}
}

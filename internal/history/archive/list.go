package archive

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// segmentName matches a receipt or a segment's object, and gives its number, its fork and whether it is the receipt.
var segmentName = regexp.MustCompile(`^(\d{12})\.(?:fork-(\d{1,9})\.)?(?:(receipt)|journal-\d+(?:-\d+)?)$`)

// list returns what follows a prefix in the names that have it, within one folder.
func (a *Archive) list(ctx context.Context, prefix string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	names, err := a.store.List(ctx, prefix)
	if err != nil {
		return nil, a.unreadable(err)
	}
	return names, nil
}

// laneListing is what the names of a lineage's objects show of a lane.
type laneListing struct {
	// count includes the inherited segments. Each is uploaded only after the receipt of the one
	// before, so any object of a later segment shows that a missing receipt is lost, and not the end.
	inherited, count  uint64
	receipts, objects map[uint64]bool
}

func (a *Archive) listLane(ctx context.Context, lane model.LaneID) (l laneListing, _ error) {
	if err := a.connect(ctx); err != nil {
		return l, err
	}
	names, err := a.list(ctx, a.key(fmt.Sprintf("lane-%d/", lane)))
	if err != nil {
		return l, err
	}
	forks, err := a.forksOf(ctx, lane)
	if err != nil {
		return l, err
	}
	l = laneListing{inherited: a.inherited(lane), count: a.inherited(lane), receipts: map[uint64]bool{}, objects: map[uint64]bool{}}
	for _, name := range names {
		var number uint64
		fork, match := 0, segmentName.FindStringSubmatch(name)
		if match != nil {
			number, _ = strconv.ParseUint(match[1], 10, 64) // The pattern allows nothing else.
			fork, _ = strconv.Atoi(match[2])                // 0 if there is none
		} else if later, found := strings.CutPrefix(name, "fork-"); found {
			fork, _ = strconv.Atoi(later) // 0 for a stray file
		}
		if fork > len(forks) && a.pin == nil {
			return l, a.gap(forkKey(lane, len(forks)+1))
		}
		if holding, _ := forkHolding(forks, number); match == nil || fork != holding {
			continue
		}
		if match[3] == "" {
			l.count, l.objects[number] = max(l.count, number), true
		} else {
			l.count, l.receipts[number] = max(l.count, number+1), true
		}
	}
	return l, nil
}

// count returns how many segments a lane has. It fails if the lineage has lost the receipt of one.
func (a *Archive) count(ctx context.Context, lane model.LaneID) (uint64, error) {
	listed, err := a.listLane(ctx, lane)
	if err != nil {
		return 0, err
	}
	for number := listed.inherited; number < listed.count; number++ {
		if listed.receipts[number] {
			continue
		}
		// A listing may pass a name just before it is written.
		id := segmentID{lane, number}
		if _, _, err := a.receipt(ctx, id); errors.Is(err, ErrMissing) {
			_, stem, err := a.place(ctx, id)
			return 0, errors.Join(a.gap(stem+receiptSuffix), err)
		} else if err != nil {
			return 0, err
		}
	}
	return listed.count, nil
}

func (a *Archive) gap(key string) error {
	return fmt.Errorf("archive %s %w: it lacks %s, and has later objects; if it is a copy, complete it", a.location, errDamaged, key)
}

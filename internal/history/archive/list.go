package archive

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/index"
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
	inherited, count uint64
	// from is the first segment that was looked for.
	from              uint64
	receipts, objects numbers
}

// numbers is a set that takes a bit for each of many that are consecutive.
type numbers map[uint64]uint64

func (n numbers) add(number uint64)      { n[number/64] |= 1 << (number % 64) }
func (n numbers) has(number uint64) bool { return n[number/64]&(1<<(number%64)) != 0 }

// lacking returns those of the first count segments that lack a receipt or an object, but for the excused ones.
func (l laneListing) lacking(lane model.LaneID, count uint64, excused index.Holes) (lost index.Holes) {
	for number := excused.Skip(l.from); number < count; number = excused.Skip(number + 1) {
		if l.receipts.has(number) && l.objects.has(number) {
			continue
		}
		if len(lost) == 0 || lost[len(lost)-1].To < number {
			lost = append(lost, &historypb.Hole{Lane: uint32(lane), From: number})
		}
		lost[len(lost)-1].To = number + 1
	}
	return lost
}

// listEnd lists a lane from its latest roll on, so that its age costs nothing.
func (a *Archive) listEnd(ctx context.Context, lane model.LaneID) (laneListing, error) {
	if err := a.connect(ctx); err != nil {
		return laneListing{}, err
	}
	from, err := a.lastRolled(ctx, lane)
	if err != nil {
		return laneListing{}, err
	}
	listed, err := a.listLane(ctx, lane, from)
	// A copy of the archive may have later rolls than segments.
	if err == nil && listed.from > listed.inherited && len(listed.receipts) == 0 {
		return a.listLane(ctx, lane, 0)
	}
	return listed, err
}

func (a *Archive) listLane(ctx context.Context, lane model.LaneID, from uint64) (l laneListing, _ error) {
	if err := a.connect(ctx); err != nil {
		return l, err
	}
	forks, err := a.forksOf(ctx, lane)
	if err != nil {
		return l, err
	}
	l = laneListing{inherited: a.inherited(lane), count: a.inherited(lane), from: max(from, a.inherited(lane)), receipts: numbers{}, objects: numbers{}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence, lastFork := time.AfterFunc(uploadTimeout, cancel), 0
	defer silence.Stop()
	err = a.store.Walk(ctx, a.key(fmt.Sprintf("lane-%d/", lane)), fmt.Sprintf("%012d", from), func(name string, _ func() int64) {
		silence.Reset(uploadTimeout)
		var number uint64
		fork, match := 0, segmentName.FindStringSubmatch(name)
		if match != nil {
			number, _ = strconv.ParseUint(match[1], 10, 64) // The pattern allows nothing else.
			fork, _ = strconv.Atoi(match[2])                // 0 if there is none
		} else if later, found := strings.CutPrefix(name, "fork-"); found {
			fork, _ = strconv.Atoi(later) // 0 for a stray file
		}
		lastFork = max(lastFork, fork)
		switch holding, _ := forkHolding(forks, number); {
		case match == nil || fork != holding:
		case match[3] == "":
			l.count = max(l.count, number)
			l.objects.add(number)
		default:
			l.count = max(l.count, number+1)
			l.receipts.add(number)
		}
	})
	if err != nil {
		return l, a.unreadable(err)
	} else if lastFork > len(forks) && a.pin == nil {
		return l, a.gap(forkKey(lane, len(forks)+1))
	}
	return l, nil
}

// count returns how many segments a lane has, up to the last that is not gone. It fails if the lineage has lost the
// receipt of a recent one, or of the oldest, which an expiry rule takes first. The patrol looks for the others.
func (a *Archive) count(ctx context.Context, lane model.LaneID) (uint64, error) {
	listed, err := a.listEnd(ctx, lane)
	if err != nil {
		return 0, err
	}
	holes, err := a.ownHoles(ctx, lane)
	if err != nil {
		return 0, err
	}
	for number := holes.Skip(listed.inherited); number < listed.count; number = holes.Skip(max(number+1, listed.from)) {
		if listed.receipts.has(number) {
			continue
		}
		// A listing may pass a name just before it is written.
		id := segmentID{lane, number}
		if _, _, err := a.receipt(ctx, id); errors.Is(err, ErrMissing) {
			_, stem, err := a.place(ctx, id)
			return 0, errors.Join(a.gap(stem+receiptSuffix), err)
		} else if err != nil && !errors.Is(err, errDamaged) {
			return 0, err
		}
	}
	if h := holes.At(listed.count - 1); h != nil {
		return h.From, nil
	}
	return listed.count, nil
}

func (a *Archive) gap(key string) error {
	return fmt.Errorf("archive %s %w: it lacks %s, and has later objects; if it is a copy, complete it", a.location, errDamaged, key)
}

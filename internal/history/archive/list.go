package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"gocloud.dev/blob"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const listedAtOnce = 1000

// segmentName matches a receipt or a segment's object, and gives its number, its fork and whether it is the receipt.
var segmentName = regexp.MustCompile(`^(\d{12})\.(?:fork-(\d{1,9})\.)?(?:(receipt)|journal-\d+(?:-\d+)?)$`)

// list returns what follows a prefix in the names that have it, within one folder.
func (a *Archive) list(ctx context.Context, prefix string) (names []string, _ error) {
	if err := a.connect(ctx); err != nil {
		return nil, err
	}
	// Fileblob's listing fails if a writer's temporary file goes meanwhile.
	if a.folder != "" {
		folder, start := path.Split(prefix)
		files, err := ask(ctx, a.watchdog, func() ([]fs.DirEntry, error) { return os.ReadDir(filepath.Join(a.folder, folder)) })
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, a.unreadable(err)
		}
		for _, file := range files {
			if rest, found := strings.CutPrefix(file.Name(), start); found {
				names = append(names, rest)
			}
		}
		return names, nil
	}
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	for token := blob.FirstPageToken; len(token) > 0; {
		page, next, err := a.bucket.ListPage(ctx, token, listedAtOnce, &blob.ListOptions{Prefix: prefix})
		if err != nil {
			return nil, a.unreadable(err)
		}
		for _, object := range page {
			names = append(names, strings.TrimPrefix(object.Key, prefix))
		}
		token = next
	}
	return names, nil
}

// count returns how many segments a lane has. Each is uploaded only after the receipt of the one
// before, so any object of a later segment shows that a missing receipt is lost, and not the end.
func (a *Archive) count(ctx context.Context, lane model.LaneID) (count uint64, _ error) {
	names, err := a.list(ctx, fmt.Sprintf("lane-%d/", lane))
	if err != nil {
		return 0, err
	}
	forks, err := a.forksOf(ctx, lane, true)
	if err != nil {
		return 0, err
	}
	origin, _ := a.lineage()
	if inherited := origin.GetSegments(); int(lane) < len(inherited) {
		count = inherited[lane]
	}
	first, receipts := count, map[uint64]bool{}
	for _, name := range names {
		var number uint64
		fork, match := 0, segmentName.FindStringSubmatch(name)
		if match != nil {
			number, _ = strconv.ParseUint(match[1], 10, 64) // The pattern allows nothing else.
			fork, _ = strconv.Atoi(match[2])                // 0 if there is none
		} else if later, found := strings.CutPrefix(name, "fork-"); found {
			fork, _ = strconv.Atoi(later) // 0 for a temporary file
		}
		if fork > len(forks) && !a.pinned {
			return 0, a.gap(forkKey(lane, len(forks)+1))
		}
		if holding, _ := forkHolding(forks, number); match == nil || fork != holding {
			continue
		}
		if count = max(count, number); match[3] != "" {
			count, receipts[number] = max(count, number+1), true
		}
	}
	for number := first; number < count; number++ {
		if receipts[number] {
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
	return count, nil
}

func (a *Archive) gap(key string) error {
	return fmt.Errorf("archive %s %w: it lacks %s, and has later objects; if it is a copy, complete it", a.location, errDamaged, key)
}

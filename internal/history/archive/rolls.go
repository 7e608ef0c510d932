package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/index"
)

// An index needs the summary of every segment. So each thousand are also kept together, as a roll: one Zstandard frame of their
// rows. A roll only saves requests. Where one is missing or damaged, as in an earlier release's archive, the receipts are read.
const rollSegments = 1000

func (a *Archive) rollsPrefix(lane model.LaneID) string { return a.key(fmt.Sprintf("rolls-%d/", lane)) }

// rollName tells apart the rolls of the forks that a descendant may be pinned to.
func (a *Archive) rollName(ctx context.Context, lane model.LaneID, roll uint64) (string, error) {
	forks, err := a.forksOf(ctx, lane)
	if fork, _ := forkHolding(forks, (roll+1)*rollSegments-1); fork > 0 {
		return fmt.Sprintf("%09d.fork-%d", roll, fork), err
	}
	return fmt.Sprintf("%09d", roll), err
}

// readRoll returns a roll's rows, from this lineage or an ancestor. The error for one that cannot be had matches ErrMissing.
func (a *Archive) readRoll(ctx context.Context, lane model.LaneID, roll uint64) ([]byte, error) {
	name, err := a.rollName(ctx, lane, roll)
	if err != nil {
		return nil, err
	}
	// A lineage that is read as it began has other segments under some of its own numbers.
	if !a.pin.GetAsBegun() {
		request, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		var object bytes.Buffer
		if err := a.store.Read(request, a.rollsPrefix(lane)+name, &object); err != nil && !errors.Is(err, ErrMissing) {
			return nil, a.unreadable(err)
		} else if err == nil {
			if rows, err := packDecoder().DecodeAll(object.Bytes(), make([]byte, 0, rollSegments*index.RowBytes)); err == nil && len(rows) == cap(rows) {
				return rows, nil
			}
		}
	}
	if _, parent := a.descent(); (roll+1)*rollSegments <= a.inherited(lane) {
		return parent.readRoll(ctx, lane, roll)
	}
	return nil, ErrMissing
}

// ReadRows implements index.Archive.
func (a *Archive) ReadRows(ctx context.Context, lane model.LaneID, from uint64) ([]byte, error) {
	first, err := a.readRoll(ctx, lane, from/rollSegments)
	if errors.Is(err, ErrMissing) {
		return a.readRun(func(i uint64) ([]byte, error) { return a.ReadIndex(ctx, lane, from+i, 0, index.RowBytes) })
	} else if err != nil {
		return nil, err
	}
	more, _ := a.readRun(func(i uint64) ([]byte, error) { return a.readRoll(ctx, lane, from/rollSegments+1+i) }) // The next call meets the error again.
	return append(first[from%rollSegments*index.RowBytes:], more...), a.Foreign(ctx)
}

// readRun makes as many reads at once as suit the store, and joins those before the first that fails. It fails only if that is the first.
func (a *Archive) readRun(read func(i uint64) ([]byte, error)) ([]byte, error) {
	parts, failures := make([][]byte, a.store.Width()), make([]error, a.store.Width())
	var reading sync.WaitGroup
	for i := range parts {
		reading.Go(func() { parts[i], failures[i] = read(uint64(i)) })
	}
	reading.Wait()
	if failed := slices.IndexFunc(failures, func(err error) bool { return err != nil }); failed >= 0 {
		parts = parts[:failed]
	}
	return slices.Concat(parts...), failures[0]
}

// lastRolled returns the first segment of the lineage's latest roll, or 0.
func (a *Archive) lastRolled(ctx context.Context, lane model.LaneID) (first uint64, _ error) {
	names, err := a.list(ctx, a.rollsPrefix(lane))
	for _, name := range names {
		number, _, _ := strings.Cut(name, ".")
		roll, _ := strconv.ParseUint(number, 10, 32) // 0 for a stray file
		first = max(first, roll*rollSegments)
	}
	return first, err
}

// rolling is how far a replica has come with its lineage's rolls.
type rolling struct {
	next uint64
	// found has those that were there when it began.
	found  []string
	listed bool
}

// roll writes the next roll that the lineage lacks, if its segments are archived. That includes the inherited ones.
func (a *Archiver) roll(ctx context.Context) (err error) {
	r, lane := &a.rolling, a.Index.Lane
	for r.next = max(r.next, a.Index.First()/rollSegments); (r.next+1)*rollSegments <= min(a.archived, a.Index.Closed()); r.next++ {
		if !r.listed {
			if r.found, err = a.Archive.list(ctx, a.Archive.rollsPrefix(lane)); err != nil {
				return err
			}
			r.listed = true
		}
		name, err := a.Archive.rollName(ctx, lane, r.next)
		if _, found := slices.BinarySearch(r.found, name); found && err == nil {
			continue
		}
		rows, unread := a.Index.Rows(r.next*rollSegments, rollSegments)
		if err = cmp.Or(err, unread, a.Archive.TakesFiles(ctx)); err != nil {
			return err
		}
		if err = a.Archive.writeRoll(ctx, lane, name, rows); err == nil {
			r.next++
		}
		return err
	}
	return nil
}

func (a *Archive) writeRoll(ctx context.Context, lane model.LaneID, name string, rows []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.store.Create(ctx, a.rollsPrefix(lane)+name, packEncoder().EncodeAll(rows, nil))
}

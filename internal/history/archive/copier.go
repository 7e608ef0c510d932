package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/backoff"
)

const (
	// A table is copied after so many segments. The catalog must be whole before it answers, and the map of cells is only a shortcut.
	catalogEvery, cellsEvery = 16, 256
	// A copy shares runs with so many of the latest, since replicas take turns and have different runs.
	sharedCopies = 4
	// spareFolder has the runs of the records' own copies.
	spareFolder = "catalog/"
)

var copierRests = backoff.Waits[time.Duration]{First: time.Second, Most: time.Hour}

// Freeze returns a table once it covers so many segments, or history.ErrBehind.
type Freeze func(ctx context.Context, segments uint64) (*runs.Frozen, error)

// Copier keeps a recent copy of one replica's table in the archive.
type Copier struct {
	Archiver *Archiver
	Freeze   Freeze

	// writing guards sound, which has the SHA-256 of each run that this process has read back since soundSince, by its key.
	writing    sync.Mutex
	sound      map[string][]byte
	soundSince time.Time
}

// Run works until the context ends. Each replica waits for more segments than the one before it, so that usually only the first writes.
func (c *Copier) Run(ctx context.Context) {
	a, every := c.Archiver, uint64(cellsEvery)
	if a.Index.Lane == model.ControlLane {
		every = catalogEvery
	}
	var covered uint64
	for rest := copierRests.First; ctx.Err() == nil; history.Sleep(ctx, history.UntilBeat(rest)) {
		archived, rank := a.segments.Load(), uint64(len(a.before()))
		if covered == 0 && rank > 0 {
			covered = archived
		}
		if archived < covered+every*(rank+1) {
			continue
		}
		latest, err := a.Archive.Copies(a.Index.Lane).own(ctx, math.MaxUint64)
		if covered = max(covered, latest.GetSegments()); err == nil && archived >= covered+every*(rank+1) {
			if _, err = c.Copy(ctx, archived); err == nil {
				covered = archived
			}
		}
		if err == nil || errors.Is(err, history.ErrBehind) {
			rest = copierRests.First
		} else if rest = copierRests.After(rest); rest > time.Minute && ctx.Err() == nil {
			a.Index.Log.Warn("a table cannot be copied to the archive, so a repair would take longer", "lane", a.Index.Lane, "error", err)
		}
	}
}

// Copy has the lineage hold a copy that covers so many segments, and returns its mark.
func (c *Copier) Copy(ctx context.Context, segments uint64) (runs.Mark, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	table, err := c.Freeze(ctx, segments)
	if err != nil {
		return runs.Mark{}, err
	}
	defer table.Close()
	if time.Since(c.soundSince) > DefaultKeepLocal {
		c.sound, c.soundSince = nil, time.Now()
	}
	return runs.Mark(table.Copy.Mark), c.shelve(store.Steady(ctx), table, segments)
}

// CopyTwice is Copy for the table that freeze returns, and returns a second copy for the record that follows base.
// It reads every byte of both back, since history is then deleted.
func (c *Copier) CopyTwice(ctx context.Context, freeze Freeze, segments uint64, base *historypb.Horizon) (*historypb.TableCopy, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	table, err := freeze(ctx, segments)
	if err != nil {
		return nil, err
	}
	defer table.Close()
	ctx, c.sound = store.Steady(ctx), nil
	if err := c.shelve(ctx, table, segments); err != nil {
		return nil, err
	}
	return table.Copy, c.secureRuns(ctx, table, spareFolder, base.GetNumber()+1, base.GetCatalog().GetRuns())
}

// shelve writes a table among the lane's copies. It begins again if a record appears meanwhile, whose sweep may not have seen the copy.
func (c *Copier) shelve(ctx context.Context, table *runs.Frozen, segments uint64) error {
	a := c.Archiver.Archive
	copies := a.Copies(c.Archiver.Index.Lane)
	if err := a.TakesFiles(ctx); err != nil {
		return err
	}
	h, err := a.ownHorizon(ctx)
	if err != nil {
		return err
	}
	var kept []*historypb.TableRun
	looked := 0
	if err := copies.descend(ctx, math.MaxUint64, func(found *historypb.TableCopy) bool {
		if int(copies.lane) < len(h.GetSegments()) && found.Segments <= h.Segments[copies.lane] {
			return false
		}
		kept, looked = append(kept, found.Runs...), looked+1
		return looked < sharedCopies
	}); err != nil {
		return err
	}
	table.Copy.Segments = segments
	for record := h.GetNumber(); ; {
		if err := c.secureRuns(ctx, table, copies.runsFolder(), record, kept); err != nil {
			return err
		}
		c.sound = map[string][]byte{}
		for _, run := range table.Copy.Runs {
			c.sound[copies.runKey(run)] = run.Sha256
		}
		if err := a.putMessage(ctx, copies.key(segments), table.Copy, new(historypb.TableCopy), true); err != nil {
			return err
		}
		latest, err := a.lastRecord(ctx)
		if err != nil || latest == record {
			return err
		}
		record, kept = latest, nil
	}
}

// secureRuns names a table's runs, and sees that the archive has them. Those that are among the kept ones keep their names.
func (c *Copier) secureRuns(ctx context.Context, table *runs.Frozen, folder string, record uint64, kept []*historypb.TableRun) (err error) {
	copies := c.Archiver.Archive.Copies(c.Archiver.Index.Lane)
	for at, run := range table.Copy.Runs {
		run.Name = fmt.Sprintf("%s%s.%d", folder, runID(run), record)
		if same := slices.IndexFunc(kept, func(other *historypb.TableRun) bool { return runID(other) == runID(run) }); same >= 0 {
			run.Name = copies.runName(kept[same])
		}
		if run.Sha256, err = c.secure(ctx, copies.runKey(run), run, func(to io.Writer) error { return table.WriteRun(at, to) }); err != nil {
			return err
		}
	}
	return nil
}

// secure writes a run unless the archive has those very bytes, and returns their SHA-256.
func (c *Copier) secure(ctx context.Context, key string, run *historypb.TableRun, fill func(io.Writer) error) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout(run))
	defer cancel()
	a := c.Archiver.Archive
	_, absent := a.store.ReadRange(ctx, key, run.Offset+run.Size-1, 1)
	if absent == nil && c.sound[key] != nil || absent != nil && !errors.Is(absent, ErrMissing) {
		return c.sound[key], absent
	}
	sum := sha256.New()
	if err := fill(sum); err != nil {
		return nil, err
	}
	written := &historypb.Receipt{Object: key, Sha256: sum.Sum(nil)}
	if absent == nil && a.verify(ctx, written) == nil {
		return written.Sha256, nil
	}
	if err := a.store.Write(ctx, key, fill); err != nil {
		return nil, err
	}
	return written.Sha256, a.verify(ctx, written)
}

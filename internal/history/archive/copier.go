package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
)

const (
	// A table is copied after so many segments. The catalog must be whole before it answers, and the map of cells is only a shortcut.
	catalogEvery, cellsEvery = 16, 256
	copierRest               = time.Second
)

// Copier keeps a recent copy of one replica's table in the archive.
type Copier struct {
	Archiver *Archiver
	// Freeze returns the table once it covers so many segments, or history.ErrBehind.
	Freeze func(ctx context.Context, segments uint64) (*runs.Frozen, error)

	// writing guards sound, which has the keys of the runs that this process has read back.
	writing sync.Mutex
	sound   map[string]bool
}

// Run works until the context ends. Each replica waits for more segments than the one before it, so that usually only the first writes.
func (c *Copier) Run(ctx context.Context) {
	a, every := c.Archiver, uint64(cellsEvery)
	if a.Index.Lane == model.ControlLane {
		every = catalogEvery
	}
	var covered uint64
	for rest := copierRest; ctx.Err() == nil; history.Sleep(ctx, history.UntilBeat(rest)) {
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
			rest = copierRest
		} else if rest = min(2*rest, time.Hour); rest > time.Minute && ctx.Err() == nil {
			a.Index.Log.Warn("a table cannot be copied to the archive, so a repair would take longer", "lane", a.Index.Lane, "error", err)
		}
	}
}

// Copy has the lineage hold a copy that covers so many segments. It returns its mark once every byte has been read back.
func (c *Copier) Copy(ctx context.Context, segments uint64) (runs.Mark, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	ctx, copies := store.Steady(ctx), c.Archiver.Archive.Copies(c.Archiver.Index.Lane)
	table, err := c.Freeze(ctx, segments)
	if err != nil {
		return runs.Mark{}, err
	}
	defer table.Close()
	if err := copies.archive.TakesFiles(ctx); err != nil {
		return runs.Mark{}, err
	}
	sound := map[string]bool{}
	for at, run := range table.Copy.Runs {
		if err := c.secure(ctx, copies.runKey(run), run, func(to io.Writer) error { return table.WriteRun(at, to) }); err != nil {
			return runs.Mark{}, err
		}
		sound[copies.runKey(run)] = true
	}
	c.sound, table.Copy.Segments = sound, segments
	return runs.Mark(table.Copy.Mark), copies.archive.putMessage(ctx, copies.key(segments), table.Copy, new(historypb.TableCopy), true)
}

// secure writes a run unless the archive has those very bytes.
func (c *Copier) secure(ctx context.Context, key string, run *historypb.TableRun, fill func(io.Writer) error) error {
	ctx, cancel := context.WithTimeout(ctx, runTimeout(run))
	defer cancel()
	a := c.Archiver.Archive
	_, absent := a.store.ReadRange(ctx, key, run.Offset+run.Size-1, 1)
	if absent == nil && c.sound[key] || absent != nil && !errors.Is(absent, ErrMissing) {
		return absent
	}
	sum := sha256.New()
	if err := fill(sum); err != nil {
		return err
	}
	written := &historypb.Receipt{Object: key, Sha256: sum.Sum(nil)}
	if absent == nil && a.verify(ctx, written) == nil {
		return nil
	}
	if err := a.store.Write(ctx, key, fill); err != nil {
		return err
	}
	return a.verify(ctx, written)
}

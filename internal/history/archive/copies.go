package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
)

// A lane's table is the catalog, or for a data lane, the map of its cells. A copy of it is a small object that names runs, and
// copies share the runs that have not changed. Its name counts the segments that it covers, in groups of three digits,
// so that three short listings find the latest.
//
// A request to delete may arrive at any later time, so no name that a sweep may have deleted is used again. A run's name
// therefore ends with the number of the horizon's latest record, unless a copy that this record keeps has named it already.

// Copies are those of one lane's table.
type Copies struct {
	archive *Archive
	lane    model.LaneID
}

var _ runs.Shelf = Copies{}

// Copies returns those of a lane's table.
func (a *Archive) Copies(lane model.LaneID) Copies { return Copies{a, lane} }

const copiesInFolder, copiesInTopFolder = 1000, 1000 * 1000

func (c Copies) prefix() string { return c.archive.key(fmt.Sprintf("tables-%d/", c.lane)) }

func (c Copies) key(segments uint64) string {
	return fmt.Sprintf("%s%03d/%03d/%03d", c.prefix(), segments/copiesInTopFolder, segments/copiesInFolder%copiesInFolder, segments%copiesInFolder)
}

// runName returns the name of a run's object within its lineage.
func (c Copies) runName(run *historypb.TableRun) string {
	return cmp.Or(run.Name, c.runsFolder()+runID(run))
}

func (c Copies) runKey(run *historypb.TableRun) string { return c.archive.key(c.runName(run)) }

func (c Copies) runsFolder() string { return fmt.Sprintf("runs-%d/", c.lane) }

func runID(run *historypb.TableRun) string {
	return fmt.Sprintf("%d-%016x", run.Offset+run.Size, run.Checksum)
}

// recordOf returns the number of the record that a run's name ends with, or 0.
func recordOf(name string) uint64 {
	number, _ := leadingNumber(strings.TrimPrefix(path.Ext(name), "."))
	return number
}

// Spare implements runs.Shelf.
func (c Copies) Spare(ctx context.Context) (spare *historypb.TableCopy, err error) {
	if c.lane == model.ControlLane {
		var h *historypb.Horizon
		h, err = c.archive.Horizon(ctx)
		spare = h.GetCatalog()
	}
	return spare, err
}

// descend visits the lineage's own copies from a count of segments down, for as long as visit asks for more. It passes over damaged ones.
func (c Copies) descend(ctx context.Context, most uint64, visit func(*historypb.TableCopy) (more bool)) error {
	var walk func(prefix string, base, unit uint64) (more bool, _ error)
	walk = func(prefix string, base, unit uint64) (bool, error) {
		if unit == 0 {
			found := new(historypb.TableCopy)
			if err := c.archive.readMessage(ctx, c.key(base), found); IsLoss(err) || err == nil && found.Segments != base {
				return true, nil
			} else if err != nil {
				return false, c.archive.unreadable(err)
			}
			return visit(found), nil
		}
		names, err := c.archive.list(ctx, prefix)
		for _, name := range slices.Backward(names) {
			if number, stray := strconv.ParseUint(name, 10, 32); stray == nil && base+number*unit <= most {
				if more, err := walk(prefix+name+"/", base+number*unit, unit/copiesInFolder); !more {
					return false, err
				}
			}
		}
		return err == nil, err
	}
	if err := c.archive.connect(ctx); err != nil {
		return err
	}
	_, err := walk(c.prefix(), 0, copiesInTopFolder)
	return err
}

// own is Latest without the ancestors.
func (c Copies) own(ctx context.Context, most uint64) (latest *historypb.TableCopy, _ error) {
	err := c.descend(ctx, most, func(found *historypb.TableCopy) bool {
		latest = found
		return false
	})
	return latest, err
}

// Latest implements runs.Shelf. An ancestor's copy may reach into a history that was given up, which only its mark shows.
func (c Copies) Latest(ctx context.Context, most uint64) (*historypb.TableCopy, error) {
	found, err := c.own(ctx, most)
	origin, parent := c.archive.descent()
	if found != nil || err != nil || parent == nil {
		return found, err
	}
	shared := c.archive.inherited(c.lane)
	if holes, err := c.archive.ownHoles(ctx, c.lane); err != nil || holes.At(shared).GetExpired() {
		return nil, err // The parent need no longer be there.
	}
	if c.lane == model.ControlLane && len(origin.Extent) > 0 {
		shared = max(shared, origin.Extent[c.lane])
	}
	return parent.Copies(c.lane).Latest(ctx, min(most, shared))
}

// ReadRun implements runs.Shelf.
func (c Copies) ReadRun(ctx context.Context, run *historypb.TableRun, to io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, runTimeout(run))
	defer cancel()
	err := c.archive.inherit(func(from *Archive) error { return from.store.Read(ctx, from.Copies(c.lane).runKey(run), to) })
	if errors.Is(err, ErrMissing) {
		return fmt.Errorf("%w: %w", runs.ErrDamaged, err)
	}
	return err
}

// runTimeout allows a second more for each MiB, since a run may be of any size.
func runTimeout(run *historypb.TableRun) time.Duration {
	return uploadTimeout + time.Duration(run.Offset>>20)*time.Second
}

// Before returns the keys of the copies that cover no more than so many segments, and first, of the runs that only those name,
// and that were written before a record.
// It returns none unless a later copy can be read. It reads every copy.
func (c Copies) Before(ctx context.Context, segments, record uint64) (keys []string, _ error) {
	seen, later := map[string]bool{}, false
	var copies []string
	err := c.descend(ctx, math.MaxUint64, func(found *historypb.TableCopy) bool {
		stays := found.Segments > segments
		if later = later || stays; !later {
			return false
		}
		for _, run := range found.Runs {
			if key := c.runKey(run); !seen[key] {
				if seen[key] = true; !stays && recordOf(key) < record {
					keys = append(keys, key)
				}
			}
		}
		if !stays {
			copies = append(copies, c.key(found.Segments))
		}
		return true
	})
	return append(keys, copies...), err
}

package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/index"
)

// The records of the horizon are numbered, and the highest counts. Each has a twin, since no kept history can be read without it.
const (
	horizonFolder, extractFolder = "horizon/", "extracts/"
	horizonFormat                = 2
)

func (a *Archive) horizonKey(number uint64) string { return a.recordKey(horizonFolder, number) }

func (a *Archive) recordKey(folder string, number uint64) string {
	return a.key(fmt.Sprintf("%s%012d", folder, number))
}

// ensureRecord writes a record and its twin, unless they are there and sound.
func (a *Archive) ensureRecord(ctx context.Context, folder string, h *historypb.Horizon) error {
	for _, suffix := range []string{"", twinSuffix} {
		if err := a.ensureMessage(ctx, a.recordKey(folder, h.Number)+suffix, h, new(historypb.Horizon)); err != nil {
			return err
		}
	}
	return nil
}

// leadingNumber returns the number with which a name begins, if it has one before a dot, a dash or its end.
func leadingNumber(name string) (uint64, bool) {
	number, err := strconv.ParseUint(name[:strings.IndexAny(name+".", ".-")], 10, 64)
	return number, err == nil
}

// lastRecord returns the number of the lineage's own latest record, or 0.
func (a *Archive) lastRecord(ctx context.Context) (uint64, error) {
	return a.lastIn(ctx, horizonFolder)
}

func (a *Archive) lastIn(ctx context.Context, folder string) (last uint64, _ error) {
	if err := a.connect(ctx); err != nil {
		return 0, err
	}
	names, err := a.list(ctx, a.key(folder))
	for _, name := range names {
		if number, numbered := leadingNumber(name); numbered {
			last = max(last, number)
		}
	}
	return last, err
}

// ownHorizon returns the lineage's own latest record, or nil.
func (a *Archive) ownHorizon(ctx context.Context) (*historypb.Horizon, error) {
	return a.recordIn(ctx, horizonFolder)
}

func (a *Archive) recordIn(ctx context.Context, folder string) (*historypb.Horizon, error) {
	for tried := uint64(0); ; {
		number, err := a.lastIn(ctx, folder)
		if err != nil || number == 0 {
			return nil, err
		} else if number == tried {
			return nil, damaged(a.recordKey(folder, number))
		}
		for _, suffix := range []string{"", twinSuffix} {
			h := new(historypb.Horizon)
			switch err := a.readMessage(ctx, a.recordKey(folder, number)+suffix, h); {
			case errors.Is(err, ErrMissing), errors.Is(err, errDamaged):
			case err != nil:
				return nil, a.unreadable(err)
			case h.Format > horizonFormat:
				return nil, fmt.Errorf("the archive's horizon has format %d, and this release reads format %d; upgrade this node", h.Format, horizonFormat)
			default:
				return h, nil
			}
		}
		tried = number // A later one may have replaced it.
	}
}

// Horizon returns the latest record of this lineage, or else of its nearest ancestor that has any. It is nil if nothing has expired.
func (a *Archive) Horizon(ctx context.Context) (*historypb.Horizon, error) {
	h, err := a.ownHorizon(ctx)
	if _, parent := a.descent(); h == nil && err == nil && parent != nil {
		return parent.Horizon(ctx)
	}
	return h, err
}

// Wrote reports whether a record is this lineage's own.
func (a *Archive) Wrote(h *historypb.Horizon) bool { return h.GetLineage() == a.Lineage() }

// Shares reports whether a record's checkpoint is of this lineage's history. That is not known across a recovery that did not compare its logs with the archive.
func (a *Archive) Shares(h *historypb.Horizon) (shares, known bool) {
	switch origin, parent := a.descent(); {
	case h == nil || a.Wrote(h) || parent == nil:
		return a.Wrote(h), true
	case origin.Epoch < h.Epoch:
		return false, origin.Epoch != 0
	default:
		return parent.Shares(h)
	}
}

// ProposeHorizon creates a record, unless another has taken its number.
func (a *Archive) ProposeHorizon(ctx context.Context, h *historypb.Horizon) error {
	if _, err := a.sweepable(ctx, h); err != nil {
		return err
	} else if err := a.CheckConditions(ctx); err != nil {
		return err
	}
	h.Format, h.Lineage = horizonFormat, a.Lineage()
	return a.createMessage(ctx, a.horizonKey(h.Number), h, new(historypb.Horizon))
}

// KeptJob returns a record's entry for a job, or nil.
func KeptJob(h *historypb.Horizon, id uint64) *historypb.KeptJob {
	at, found := slices.BinarySearchFunc(h.GetJobs(), id, func(job *historypb.KeptJob, id uint64) int { return cmp.Compare(job.Id, id) })
	if !found {
		return nil
	}
	return h.Jobs[at]
}

// Reach returns the epoch with which a restore would end now.
func (a *Archive) Reach(ctx context.Context) (model.Epoch, error) {
	at, err := a.latest(ctx)
	if errors.Is(err, ErrEmpty) {
		return 0, nil
	}
	return model.Epoch(at.GetEpoch()), err
}

// ReadExtract returns a section of an extract, from this lineage or an ancestor.
func (a *Archive) ReadExtract(ctx context.Context, name string, section *historypb.Section) (data []byte, _ error) {
	err := a.eitherExtract(name, func(from *Archive, key string) error {
		return from.readOwn(ctx, func(ctx context.Context) (err error) {
			if data, err = from.store.ReadRange(ctx, key, section.Offset, section.Size); err == nil && index.Checksum(data) != section.Checksum {
				return errDamaged
			}
			return err
		})
	})
	if errors.Is(err, ErrMissing) {
		return nil, damaged(a.key(extractFolder + name))
	} else if err != nil {
		return nil, err
	}
	return zstd.DecodeTo(nil, data)
}

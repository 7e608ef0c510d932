package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
)

// The logs let go at once of what lies before the horizon, so no node could write again what a record keeps of that time: its extracts,
// its catalog, and each lane's first segment. Each of those therefore has a twin, and a patrol mends either from the other.

const (
	twinSuffix = ".twin"
	// twinFolder has the twins of first segments, under the number of their record.
	twinFolder    = "twins/"
	segmentSuffix = "segment"
)

// twins are objects with the same bytes.
type twins struct {
	keys []string
	// check reads one whole.
	check func(ctx context.Context, key string) error
}

func (a *Archive) twinsBySum(sum []byte, keys ...string) twins {
	return twins{keys, func(ctx context.Context, key string) error {
		return a.verify(ctx, &historypb.Receipt{Object: key, Sha256: sum})
	}}
}

func isUnsound(err error) bool { return IsLoss(err) || errors.As(err, new(otherBytes)) }

// extractSum returns the SHA-256 with which an extract's name ends.
func extractSum(name string) []byte {
	_, digits, _ := strings.Cut(name, "-")
	sum, _ := hex.DecodeString(digits) // Anything else matches no object.
	return sum
}

// eitherExtract reads an extract or else its twin, from this lineage or an ancestor. If neither is sound, it returns the first error.
func (a *Archive) eitherExtract(name string, read func(from *Archive, key string) error) (err error) {
	for _, suffix := range []string{"", twinSuffix} {
		failure := a.inherit(func(from *Archive) error { return read(from, from.key(extractFolder+name+suffix)) })
		if !isUnsound(failure) {
			return failure
		}
		err = cmp.Or(err, failure)
	}
	return err
}

// mend copies a sound twin over the others. One that has been there for longer than young is taken to be sound while no other needs it.
// Without a sound one it does nothing, and the inventory names the loss.
func (a *Archive) mend(ctx context.Context, t twins, young time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, 4*uploadTimeout)
	defer cancel()
	if !slices.ContainsFunc(t.keys, func(key string) bool {
		wait, err := a.wait(ctx, key, young)
		return wait > 0 || err != nil
	}) {
		return nil
	}
	var sound string
	var unsound []string
	for _, key := range t.keys {
		if err := t.check(ctx, key); err == nil {
			sound = key
		} else if isUnsound(err) {
			unsound = append(unsound, key)
		} else {
			return err
		}
	}
	for i := 0; sound != "" && i < len(unsound); i++ {
		if err := a.TakesFiles(ctx); err != nil {
			return err
		}
		copied := a.store.Write(ctx, unsound[i], func(to io.Writer) error { return a.store.Read(ctx, sound, to) })
		if err := cmp.Or(copied, t.check(ctx, unsound[i])); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) twinStem(h *historypb.Horizon, lane model.LaneID) string {
	return a.key(fmt.Sprintf("%s%012d-lane-%d.", twinFolder, h.Number, lane))
}

// twinOf returns the twin of a receipt or a segment's object, or nothing. It is for those who only read an archive, since its cluster mends it instead.
func (a *Archive) twinOf(ctx context.Context, key string) string {
	if a.reader != nil {
		return ""
	}
	h, _ := a.ownHorizon(ctx) // The caller has an error to report.
	for lane, first := range h.GetSegments() {
		if id := (segmentID{model.LaneID(lane), first}); !strings.HasPrefix(key, a.key(id.stem())) {
			continue
		} else if strings.HasSuffix(key, receiptSuffix) {
			return a.twinStem(h, id.lane) + receiptSuffix
		}
		return a.twinStem(h, model.LaneID(lane)) + segmentSuffix
	}
	return ""
}

// listTwins adds a segment to a listing, as far as its twins stand in for it.
func (a *Archive) listTwins(ctx context.Context, listed laneListing, id segmentID) {
	for suffix, found := range map[string]numbers{receiptSuffix: listed.receipts, segmentSuffix: listed.objects} {
		if found.has(id.number) || id.number == 0 {
			continue
		} else if twin := a.twinOf(ctx, a.key(id.stem()+suffix)); twin != "" && a.has(ctx, twin) == nil {
			found.add(id.number)
		}
	}
}

func (a *Archive) mendFirsts(ctx context.Context, h *historypb.Horizon) (err error) {
	for lane := 0; err == nil && lane < len(h.GetSegments()); lane++ {
		err = a.mendFirst(ctx, h, model.LaneID(lane), 0)
	}
	return err
}

// mendFirst looks after the first segment that one of the lineage's records keeps of a lane, unless that is an ancestor's.
func (a *Archive) mendFirst(ctx context.Context, h *historypb.Horizon, lane model.LaneID, young time.Duration) error {
	if int(lane) >= len(h.Segments) || h.Segments[lane] == 0 {
		return nil
	}
	holder, stem, err := a.place(ctx, segmentID{lane, h.Segments[lane]})
	if holder != a {
		return err
	}
	twin, receipt := a.twinStem(h, lane), new(historypb.Receipt)
	read := func(ctx context.Context, key string) error { return a.readMessage(ctx, key, receipt) }
	if err := a.mend(ctx, twins{[]string{twin + receiptSuffix, stem + receiptSuffix}, read}, young); err != nil {
		return err
	} else if err := read(ctx, stem+receiptSuffix); IsLoss(err) {
		return nil
	} else if err != nil {
		return err
	}
	return a.mend(ctx, a.twinsBySum(receipt.Sha256, twin+segmentSuffix, receipt.Object), young)
}

// mendRecord looks after one of the lineage's records, and the extracts and the catalog that it names.
func (a *Archive) mendRecord(ctx context.Context, h *historypb.Horizon, young time.Duration) error {
	key := a.horizonKey(h.Number)
	all := []twins{{[]string{key, key + twinSuffix}, func(ctx context.Context, key string) error { return a.readMessage(ctx, key, new(historypb.Horizon)) }}}
	for _, extract := range h.Extracts {
		key := a.key(extractFolder + extract.Name)
		all = append(all, a.twinsBySum(extractSum(extract.Name), key, key+twinSuffix))
	}
	for _, run := range h.GetCatalog().GetRuns() {
		stem := a.key(a.Copies(model.ControlLane).runsFolder() + runID(run))
		shelved, err := a.list(ctx, stem)
		if err != nil {
			return err
		}
		t := a.twinsBySum(run.Sha256, a.key(run.Name))
		for _, suffix := range shelved {
			t.keys = append(t.keys, stem+suffix)
		}
		all = append(all, t)
	}
	var err error
	for i := 0; err == nil && i < len(all); i++ {
		err = a.mend(ctx, all[i], young)
	}
	return err
}

// mendTwins looks after the lane's share of what the lineage's record keeps. Damage is looked for until well after keep_local.
func (a *Archiver) mendTwins(ctx context.Context) error {
	if a.Index.First() == 0 && a.Index.Lane != model.ControlLane {
		return nil
	}
	h, err := a.Archive.ownHorizon(ctx)
	if h == nil {
		return err
	}
	young := 2*a.KeepLocal + time.Minute
	if err := a.Archive.mendFirst(ctx, h, a.Index.Lane, young); err != nil || a.Index.Lane != model.ControlLane {
		return err
	}
	return a.Archive.mendRecord(ctx, h, young)
}

// WriteExtract stores an object and its twin for the record of some number, reads them back, and returns its name.
func (a *Archive) WriteExtract(ctx context.Context, record uint64, object []byte) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	sum := sha256.Sum256(object)
	name := fmt.Sprintf("%012d-%x", record, sum)
	for _, suffix := range []string{"", twinSuffix} {
		written := &historypb.Receipt{Object: a.key(extractFolder + name + suffix), Sha256: sum[:]}
		if err := a.store.Write(ctx, written.Object, store.Bytes(object)); err != nil {
			return "", err
		} else if err := a.verify(ctx, written); err != nil {
			return "", err
		}
	}
	return name, nil
}

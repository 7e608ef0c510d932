package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

func TestDamageToTheNewestSegmentsStopsNoArchiving(t *testing.T) {
	t.Parallel()
	flip := func(object, _ string) error {
		data, err := os.ReadFile(object)
		if err != nil {
			return err
		}
		data[len(data)-3] ^= 1
		return os.WriteFile(object, data, 0o600)
	}
	for name, test := range map[string]struct {
		damage   func(object, receipt string) error
		released bool
	}{
		"a bad bit":                    {damage: flip},
		"a lost object":                {damage: func(object, _ string) error { return os.Remove(object) }},
		"a lost receipt":               {damage: func(_, receipt string) error { return os.Remove(receipt) }},
		"a bad bit that the log lacks": {damage: flip, released: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			folder, script := t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100)
			whole := archivedOnly(t, t.TempDir(), script)
			fourth, err := whole.Index.Summary(3)
			noError(t, err)
			// The fifth segment stays open, and the fourth's checkpoint is whole.
			start, reached := *script, int(fourth.End.Index)+20
			start.Entries = script.Entries[:reached]
			r := startReplica(t, folder, &start, replicaOptions{keepLocal: time.Hour})
			historytest.Eventually(t, "four segments", func() bool { return r.Epoch() == 100 })
			if test.released {
				r.journal.Compact(1, fourth.End.Index)
			}
			for _, stem := range []string{"lane-1/000000000002.", "lane-1/000000000003."} {
				noError(t, test.damage(filepath.Join(folder, stem+"journal-1"), filepath.Join(folder, stem+receiptSuffix)))
			}
			start.Entries = script.Entries
			r.journal.Append(1, script.Entries[reached:]...)
			historytest.Eventually(t, "the last segment, or a problem", func() bool { return r.Epoch() == 200 || r.Problem() != nil })
			noError(t, r.Problem())
			kept := mustOpen(t, folder)
			for number := range uint64(releasable) {
				if test.released && number < 4 {
					continue
				}
				segment, err := whole.Index.Summary(number)
				noError(t, err)
				noError(t, kept.compare(t.Context(), whole.Index, segment, historytest.Divergences))
			}
		})
	}
}

// archivedOnly fills an archive, and lets nothing go.
func archivedOnly(t *testing.T, folder string, script *historytest.Script) *replica {
	r := startReplica(t, folder, script, replicaOptions{keepLocal: time.Hour})
	historytest.Eventually(t, "every segment to be archived", func() bool { return r.Epoch() == 200 })
	return r
}

func TestDamageIsMendedBeforeTheLogLetsGo(t *testing.T) {
	t.Parallel()
	folder, script := t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100)
	r := archivedOnly(t, folder, script)
	flip := func(at func(*historypb.Receipt) uint64) func(*historypb.Receipt, []byte) []byte {
		return func(receipt *historypb.Receipt, object []byte) []byte {
			object[at(receipt)] ^= 4
			return object
		}
	}
	for number, damage := range []func(*historypb.Receipt, []byte) []byte{
		flip(func(*historypb.Receipt) uint64 { return 20 }),
		flip(func(*historypb.Receipt) uint64 { return 600 }),
		flip(func(r *historypb.Receipt) uint64 { return r.Frames[0].Section.Offset + 200 }),
		flip(func(r *historypb.Receipt) uint64 { return r.State.Offset }),
		func(_ *historypb.Receipt, object []byte) []byte { return object[:len(object)/2] },
		func(*historypb.Receipt, []byte) []byte { return nil },
	} {
		receipt, _, err := r.Archive.receipt(t.Context(), segmentID{1, uint64(number)})
		if err != nil {
			t.Fatal(err)
		}
		name := filepath.Join(folder, receipt.Object)
		object, err := os.ReadFile(name)
		if object = damage(receipt, object); err == nil && object == nil {
			err = os.Remove(name)
		} else if err == nil {
			err = os.WriteFile(name, object, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(filepath.Join(folder, "lane-1/000000000006.receipt"), []byte("rot"), 0o600); err != nil {
		t.Fatal(err)
	}
	r.disk.SetCapacity(1 << 30)
	r.awaitCompacted(t)
	startReplica(t, folder, script, replicaOptions{number: 1, compacted: r.first() - 1}).checkAnswers(t)
}

// The uploader's memory was bad: all checksums hold, and the index is the same.
func TestAWrongEntryInTheArchiveKeepsTheLog(t *testing.T) {
	t.Parallel()
	folder, script := t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100)
	wrong := historytest.NewScript(1, 1, 0, lastEpoch, 100)
	_ = slices.IndexFunc(wrong.Entries, func(entry []byte) bool {
		for in := range model.Inputs(entry) {
			if in.Kind == model.KindResults {
				in.Body[0]++
				return true
			}
		}
		return false
	})
	archivedOnly(t, folder, wrong)
	startReplica(t, folder, script, replicaOptions{number: 1}).awaitProblem(t, "is not the one in the log")
}

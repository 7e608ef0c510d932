package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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

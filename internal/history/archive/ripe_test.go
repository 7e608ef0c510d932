package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/history/historytest"
)

func TestASegmentRipensFromItsUpload(t *testing.T) {
	location := t.TempDir()
	r := startReplica(t, location, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{keepLocal: 900 * time.Millisecond})
	began := time.Now()
	historytest.Eventually(t, "the log to shrink", func() bool { return r.first() > 1 })
	if time.Since(began) < r.KeepLocal*9/10 {
		t.Errorf("the archive had the only copy after %v", time.Since(began))
	}
	historytest.Eventually(t, "the second receipt", func() bool {
		_, err := os.Stat(filepath.Join(location, segmentID{1, 1}.stem()+receiptSuffix))
		return err == nil
	})
	r.stop()
	noError(t, os.Chtimes(filepath.Join(location, segmentID{1, 0}.stem()+receiptSuffix), time.Time{}, began.Add(-2*time.Hour)))
	restarted := &Archiver{Archive: r.Archive, Index: r.Index, archived: 2}
	for number, want := range []bool{true, false} {
		if ripe, err := restarted.isRipe(t.Context(), uint64(number), time.Hour); ripe != want || err != nil {
			t.Errorf("after a restart, segment %d is ripe: %v, %v", number, ripe, err)
		}
	}
}

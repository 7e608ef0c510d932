package restore

import (
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestARecoveryDropsALaneThatItsPlanLacks(t *testing.T) {
	withLog := func(folder string, use func(*disk.Dir, *wal.Log) error) {
		dir, err := disk.OpenDir(folder)
		if err != nil {
			t.Fatal(err)
		}
		defer dir.Close()
		log, err := wal.Open(dir, wal.Options{})
		if err == nil {
			err = errors.Join(use(dir, log), log.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	folder, work := t.TempDir(), t.TempDir()
	withLog(folder, func(_ *disk.Dir, log *wal.Log) error {
		return log.Seed(&wal.Write{Lane: 2, Entries: []wal.Entry{{Index: 1, Term: 1}}})
	})
	withLog(folder, func(dir *disk.Dir, _ *wal.Log) error {
		plan := &historypb.RecoveryPlan{Lanes: []*historypb.LanePlan{{}, {}}}
		lost, err := (&Recovery{Dir: folder, FS: dir}).cutLog(t.Context(), plan, work)
		if !lost {
			t.Error("the old log would not be kept")
		}
		return err
	})
	withLog(work, func(_ *disk.Dir, log *wal.Log) error {
		if log.Last(2) > 0 {
			t.Error("the new log has the lane")
		}
		return nil
	})
}

package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestANodeWaitsForTheLockOfOneThatHasEnded(t *testing.T) {
	for held, want := range map[time.Duration]error{time.Second: nil, time.Minute: disk.ErrLocked} {
		synctest.Test(t, func(t *testing.T) {
			folder := t.TempDir()
			ended, err := disk.OpenDir(folder)
			if err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(held, func() { ended.Close() })
			dir, err := openData(folder)
			if !errors.Is(err, want) {
				t.Errorf("a folder that stays locked for %v gives %v", held, err)
			} else if err == nil {
				dir.Close()
			}
			time.Sleep(2 * held)
		})
	}
}

package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestANodeWaitsForTheLockOfOneThatHasEnded(t *testing.T) {
	for _, c := range []struct {
		role model.Role
		held time.Duration
		want error
	}{
		{model.Journal, time.Second, nil}, {model.Journal, time.Minute, disk.ErrLocked},
		{model.Agent, longestSalvage, nil}, {model.Agent, 2 * longestSalvage, disk.ErrLocked},
	} {
		held, want := c.held, c.want
		synctest.Test(t, func(t *testing.T) {
			folder := t.TempDir()
			ended, err := disk.OpenDir(folder)
			if err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(held, func() { ended.Close() })
			dir, err := openData(t.Context(), c.role, folder)
			if !errors.Is(err, want) {
				t.Errorf("a folder that stays locked for %v gives %v", held, err)
			} else if err == nil {
				dir.Close()
			}
			time.Sleep(2 * held)
		})
	}
}

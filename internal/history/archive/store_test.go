package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestALongCallToAFolderThatAnswersSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &watchdog{folder: t.TempDir()}
		noError(t, w.do(t.Context(), func() error {
			time.Sleep(5 * time.Minute)
			return nil
		}))
	})
}

func TestALongCallToAFolderThatTakesOneAtATimeSucceeds(t *testing.T) {
	knownbug.Fails(t, "a sound server's sync of 25s failed: the folder does not answer")
	synctest.Test(t, func(t *testing.T) {
		const syncTime = 25 * time.Second
		// The probe waits behind the call. A real one that blocks would stop the fake clock, so the call counts its beats.
		w := &watchdog{folder: t.TempDir(), probing: true}
		synced := make(chan struct{})
		err := w.do(t.Context(), func() error {
			defer close(synced)
			for range syncTime / beat {
				time.Sleep(beat)
				w.mu.Lock()
				w.beats++
				w.mu.Unlock()
			}
			return nil
		})
		<-synced
		if err != nil {
			t.Errorf("a sound server's sync of %v failed: %v", syncTime, err)
		}
	})
}

func TestAFolderThatHangsIsDownAndNotEmpty(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	fifo := filepath.Join(folder, ownerKey)
	noError(t, syscall.Mkfifo(fifo, 0o600))
	t.Cleanup(func() {
		writer, err := os.OpenFile(fifo, os.O_RDWR, 0)
		noError(t, errors.Join(err, writer.Close()))
	})
	kept, err := Open(folder)
	noError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = kept.Belongs(ctx, new(owner))
	if !errors.Is(err, ErrHung) || !errors.Is(err, history.ErrNoArchive) || errors.Is(err, ErrUnclaimed) || errors.Is(err, ErrMissing) {
		t.Errorf("got %v", err)
	}
	noError(t, kept.Close())
}

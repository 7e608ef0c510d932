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

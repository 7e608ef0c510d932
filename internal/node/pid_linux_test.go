package node

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"
)

func TestOnlyAnAgentWhoseDevicesAreLostMakesWayBeforeItEnds(t *testing.T) {
	for cause, stays := range map[error]bool{context.Canceled: true, ErrDevicesLost: false} {
		synctest.Test(t, func(t *testing.T) {
			folder := t.TempDir()
			ctx, stop := context.WithCancelCause(t.Context())
			release, err := announce(ctx, folder)
			if err != nil {
				t.Fatal(err)
			}
			defer release()
			stop(cause)
			synctest.Wait()
			file, err := os.Open(filepath.Join(folder, runningFile))
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			lock := unix.Flock_t{Type: unix.F_WRLCK} // Unlike PID, this query sees the process's own lock.
			if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock); err != nil || (lock.Type != unix.F_UNLCK) != stays {
				t.Errorf("after %q, the lock is %+v: %v", cause, lock, err)
			}
		})
	}
}

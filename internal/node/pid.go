package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// runningFile is locked by the node that uses a folder. The kernel names the
// holder, so unlike a file with a process id in it, this is never stale.
const runningFile = "running"

// lockLinger bounds the wait for a folder whose node has ended.
const lockLinger = 5 * time.Second

// openData opens a node's folder. A process that ends gives up runningFile before the folder's
// lock, on a busy machine long before, so whoever has seen it go may find the folder still locked.
// An agent may have to wait for one that saves the results of lost devices.
func openData(ctx context.Context, role model.Role, dataDir string) (*disk.Dir, error) {
	deadline := time.Now().Add(lockLinger)
	if role == model.Agent {
		deadline = deadline.Add(longestSalvage)
	}
	for ; ; time.Sleep(10 * time.Millisecond) {
		dir, err := disk.OpenDir(dataDir)
		if !errors.Is(err, disk.ErrLocked) || PID(dataDir) != 0 || time.Now().After(deadline) || ctx.Err() != nil {
			return dir, err
		}
	}
}

// announce holds runningFile. An agent whose devices are lost gives it up at once, so that its provider's next one waits for the folder.
func announce(ctx context.Context, dataDir string) (release func(), err error) {
	file, err := os.Create(filepath.Join(dataDir, runningFile))
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		file.Close()
		return nil, err
	}
	context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), ErrDevicesLost) {
			file.Close()
		}
	})
	return func() { file.Close() }, nil
}

// PID returns the other process that runs a node in that folder, or 0 if none does.
func PID(dataDir string) int {
	file, err := os.Open(filepath.Join(dataDir, runningFile))
	if err != nil {
		return 0
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}

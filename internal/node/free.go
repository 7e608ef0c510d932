package node

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// freeWait leaves a status time to reach the gateway that has asked for it.
const freeWait = 200 * time.Millisecond

// freeSpace asks a disk one question at a time, so that one that hangs holds one thread, and no status.
type freeSpace struct {
	fs     disk.FS
	asking singleflight.Group
	last   atomic.Uint64
}

// bytes returns the last answer if no new one comes promptly.
func (f *freeSpace) bytes() uint64 {
	select {
	case <-f.asking.DoChan("", func() (any, error) {
		f.last.Store(freeBytes(f.fs))
		return nil, nil
	}):
	case <-time.After(freeWait):
	}
	return f.last.Load()
}

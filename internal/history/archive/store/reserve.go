package store

import (
	"context"
	"fmt"
	"os"
	"syscall"
)

// History is deleted only once a record has been written. So a folder keeps a part of its disk for that, up to a limit.
const reservedPart, mostReservedBytes = 32, 256 << 20

type freeingKey struct{}

// Freeing returns a context whose writes may use a folder's reserve, since they lead to deletions.
func Freeing(ctx context.Context) context.Context { return context.WithValue(ctx, freeingKey{}, true) }

// leavesReserve fails if a file that has been synced has eaten into the reserve. A disk that does not tell has none.
func leavesReserve(file *os.File) error {
	var disk syscall.Statfs_t
	if syscall.Fstatfs(int(file.Fd()), &disk) != nil {
		return nil //nolint:nilerr // The write has succeeded.
	}
	return checkReserve(disk.Bavail*uint64(disk.Bsize), disk.Blocks*uint64(disk.Bsize))
}

func checkReserve(freeBytes, allBytes uint64) error {
	if reserved := min(allBytes/reservedPart, mostReservedBytes); freeBytes < reserved {
		return fmt.Errorf("%w, but for %d MiB that are kept for moving the horizon", syscall.ENOSPC, reserved>>20)
	}
	return nil
}

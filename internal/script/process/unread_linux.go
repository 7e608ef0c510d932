package process

import (
	"errors"
	"strconv"

	"golang.org/x/sys/unix"
)

// unreadBytes returns what waits in a process's pipe or socket. Both ends of a pair of sockets count the same bytes.
func unreadBytes(pid, descriptor string) (sum int64) {
	copied, err := borrow(pid, descriptor)
	if errors.Is(err, unix.EBADF) {
		return 0
	} else if err != nil {
		return usualBufferBytes
	}
	defer func() { _ = unix.Close(copied) }() // Nothing was written.
	var file unix.Stat_t
	if unix.Fstat(copied, &file) != nil || file.Mode&unix.S_IFMT == unix.S_IFREG { // The number may have gone to a file.
		return 0
	}
	for _, queue := range []uint{unix.TIOCINQ, unix.TIOCOUTQ} {
		bytes, _ := unix.IoctlGetUint32(copied, queue) // A pipe has only the first.
		sum += int64(bytes)
	}
	return sum
}

func borrow(pid, descriptor string) (int, error) {
	id, _ := strconv.Atoi(pid) // Both are names in /proc.
	number, _ := strconv.Atoi(descriptor)
	process, err := unix.PidfdOpen(id, 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(process) }() // Nothing was written.
	return unix.PidfdGetfd(process, number, 0)
}

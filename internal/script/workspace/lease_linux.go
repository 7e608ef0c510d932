package workspace

import (
	"os"

	"golang.org/x/sys/unix"
)

// takeLease makes any other open of a file wait, for 45 seconds by default, or fail if it may not wait.
func takeLease(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	return err
}

// hasLease is false from the moment that such an open begins.
func hasLease(file *os.File) bool {
	kind, err := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
	return err == nil && kind == unix.F_WRLCK
}

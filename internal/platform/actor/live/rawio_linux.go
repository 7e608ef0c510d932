package live

import (
	"syscall"
	"unsafe"
)

// The mesh's sockets never block, so Go's scheduler is not told of these calls. If it were, each would wake its
// monitor thread, which then polls every 20 µs for a while, and takes a tenth of a core from a busy node.

func readSocket(fd uintptr, p []byte) (int, error)  { return transfer(syscall.SYS_READ, fd, p) }
func writeSocket(fd uintptr, p []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, p) }

func transfer(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

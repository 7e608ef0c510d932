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

// bornAt tells a file from an earlier one with its inode. It is 0 if the file system does not say.
func bornAt(path string) int64 {
	var it unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &it) != nil || it.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return it.Btime.Sec*1e9 + int64(it.Btime.Nsec)
}

func isInMemory(path string) bool {
	var system unix.Statfs_t
	return unix.Statfs(path, &system) == nil && system.Type == unix.TMPFS_MAGIC
}

package process

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// descriptorsKilobytes sums what the kernel holds for some processes, in no folder and with no need of a mapping:
// the files of memfd_create, and what is unread in pipes and sockets.
func descriptorsKilobytes(processes []string) int64 {
	held := map[[2]uint64]int64{}
	for _, pid := range processes {
		folder := filepath.Join("/proc", liveThread(pid), "fd")
		open, _ := os.ReadDir(folder) // It may have ended.
		for _, each := range open {
			var file syscall.Stat_t
			link := filepath.Join(folder, each.Name())
			target, _ := os.Readlink(link) // It may have been closed.
			kind, _, _ := strings.Cut(target, ":")
			if kind != "/memfd" && kind != "pipe" && kind != "socket" || syscall.Stat(link, &file) != nil {
				continue
			}
			id := [2]uint64{uint64(file.Dev), file.Ino} //nolint:unconvert // Its type follows the system.
			if _, seen := held[id]; kind == "/memfd" {
				held[id] = file.Blocks << 9
			} else if !seen {
				held[id] = unreadBytes(pid, each.Name())
			}
		}
	}
	var sum int64
	for _, bytes := range held {
		sum += bytes
	}
	return sum >> 10
}

// usualBufferBytes count for a pipe or socket that cannot be asked.
const usualBufferBytes = 64 << 10

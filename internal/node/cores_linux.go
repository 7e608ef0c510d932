package node

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// allowedCores names and counts those that the process may run on now.
func allowedCores() (names string, count int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &set) != nil {
		return "", runtime.NumCPU()
	}
	return fmt.Sprint(set), set.Count()
}

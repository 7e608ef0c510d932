package node

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

var overcommitFile = "/proc/sys/vm/overcommit_memory"

// arena is the addresses that the heap grows into, lowest first. All that is asked of the system for them
// is advice, which changes no byte, so its errors do not matter.
type arena struct{ base, bytes uintptr }

// reserveArena has Go set aside the heap's next bytes. It takes addresses and no memory, and is meant for a process that has just begun.
func reserveArena(bytes uint64) arena {
	// Under strict overcommit, addresses count as memory, and all of the machine's processes draw on one stock of them.
	if mode, _ := os.ReadFile(overcommitFile); string(mode) == "2\n" {
		return arena{}
	}
	// Go dies of an allocation that the system refuses.
	probe, err := unix.Mmap(-1, 0, int(2*bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil || unix.Munmap(probe) != nil {
		return arena{}
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	// Go clears all of a block that begins in pages which it has used before. So a first block covers those, and nothing is collected meanwhile.
	used := make([]byte, hugePage+readMetric("/memory/classes/heap/free:bytes")+readMetric("/memory/classes/heap/released:bytes"))
	fresh := make([]byte, bytes)
	runtime.KeepAlive(used)
	// Go's pages are smaller than some systems', which take advice only for whole ones. The first block covers the difference.
	return arena{uintptr(unsafe.Pointer(&fresh[0])) &^ uintptr(os.Getpagesize()-1), uintptr(bytes)}
}

// populate has the system supply the first bytes now, where no route waits for them. It asks for huge pages, which halve the time
// of a cache miss on a virtual machine. The rest stay small, since whoever first touches a huge page can wait 20 ms for it.
func (a arena) populate(bytes uint64) {
	end := min(a.bytes, uintptr(bytes)) / hugePage * hugePage
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, a.base, end, unix.MADV_HUGEPAGE)
	for at := uintptr(0); at < end; at += hugePage { // Each call holds up the process's mappings.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, a.base+at, hugePage, unix.MADV_POPULATE_WRITE)
	}
}

package node

import (
	"math"
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// arena is the addresses that the heap grows into, lowest first. All that is asked of the system for them
// is advice, which changes no byte, so its errors do not matter.
type arena struct{ base, bytes uintptr }

// reserveArena has the heap's next bytes lie in huge pages, if the system has any. On a virtual machine, those halve the time of a
// cache miss, and are several times quicker to get. It takes addresses and no memory, and is meant for a process that has just begun.
func reserveArena(bytes uint64) arena {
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
	_ = unix.Madvise(fresh, unix.MADV_HUGEPAGE)
	return arena{uintptr(unsafe.Pointer(&fresh[0])), uintptr(bytes)}
}

// populate has the system supply the first bytes now, where no route waits for them. Each call holds up the process's mappings, so each is short.
func (a arena) populate(bytes uint64) {
	for at := uintptr(0); at+hugePage <= min(a.bytes, uintptr(bytes)); at += hugePage {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, a.base+at, hugePage, unix.MADV_POPULATE_WRITE)
	}
}

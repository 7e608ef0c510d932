package node

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (a arena) residentBytes(t *testing.T) (bytes int) {
	pages := make([]byte, int(a.bytes)/unix.Getpagesize())
	if _, _, err := unix.Syscall(unix.SYS_MINCORE, a.base, a.bytes, uintptr(unsafe.Pointer(&pages[0]))); err != 0 {
		t.Fatal(err)
	}
	for _, page := range pages {
		bytes += int(page&1) * unix.Getpagesize()
	}
	return bytes
}

func TestAnArenaTakesNoMemoryUntilItIsPopulated(t *testing.T) {
	a := reserveArena(512 * mib)
	if got := a.residentBytes(t); got > 64*mib {
		t.Errorf("a new arena holds %d MiB", got/mib)
	}
	a.populate(128 * mib)
	if got := a.residentBytes(t); got < 96*mib || got > 192*mib {
		t.Errorf("it holds %d MiB after 128 were asked for", got/mib)
	}
}

func TestAnArenaThatTheSystemRefusesIsDoneWithout(t *testing.T) {
	if a := reserveArena(1 << 60); a.bytes != 0 {
		t.Errorf("got %+v", a)
	}
}

package node

import (
	"os"
	"path/filepath"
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
	overcommit(t, "0\n")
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

func TestNoArenaIsTakenUnderStrictOvercommit(t *testing.T) {
	overcommit(t, "2\n")
	if a := reserveArena(64 * mib); a.bytes != 0 {
		t.Errorf("got %+v", a)
	}
}

func overcommit(t *testing.T, mode string) {
	usual := overcommitFile
	t.Cleanup(func() { overcommitFile = usual })
	overcommitFile = filepath.Join(t.TempDir(), "mode")
	if err := os.WriteFile(overcommitFile, []byte(mode), 0o600); err != nil {
		t.Fatal(err)
	}
}

package store

import (
	"errors"
	"syscall"
	"testing"
)

func TestAFolderKeepsAReserveThatSuitsItsDisk(t *testing.T) {
	for _, disk := range []struct {
		free, all uint64
		full      bool
	}{{1 << 20, 40 << 20, true}, {2 << 20, 40 << 20, false}, {255 << 20, 1 << 50, true}, {256 << 20, 1 << 50, false}, {0, 0, false}} {
		if err := checkReserve(disk.free, disk.all); errors.Is(err, syscall.ENOSPC) != disk.full {
			t.Errorf("%+v: %v", disk, err)
		}
	}
}

package shard

import (
	"errors"
	"testing"
)

func TestACheckStopsARunBeforeALargeAllocation(t *testing.T) {
	r := newRig(t, "def main(args):\n    kept = words(10000000)\n    recv()")
	full := errors.New("full")
	err := r.RunAll(func(allocating int64) error {
		if allocating >= 80_000_000 {
			return full
		}
		return nil
	})
	if !errors.Is(err, full) {
		t.Errorf("got %v", err)
	}
}

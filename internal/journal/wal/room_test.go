package wal

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestAFullLogHasRoomForACheckpointOfAllThatItHolds(t *testing.T) {
	const capacity, reserve, each = 4 << 20, 1 << 20, 16 << 10
	fs := disk.NewMem(1)
	fs.SetCapacity(capacity)
	log, err := Open(fs, Options{SegmentBytes: reserve / 4, ReserveBytes: reserve})
	if err != nil {
		t.Fatal(err)
	}
	var last, pressedAt uint64
	fill := func(checkpoint uint64) (free, unsaved int64) {
		for log.SetUnsaved(log.BytesFrom(1, checkpoint)); log.hasRoom(); log.SetUnsaved(log.BytesFrom(1, checkpoint)) {
			if pressedAt == 0 && log.Pressed() {
				pressedAt = last
			}
			last++
			if err := log.commit([]*Write{{Lane: 1, Entries: []Entry{{Index: last, Term: 1, Data: make([]byte, each)}}}}); err != nil {
				t.Fatal(err)
			}
		}
		free, _ = fs.Free()
		return free, int64(last-checkpoint) * each
	}
	if free, unsaved := fill(0); free-unsaved < reserve/4 {
		t.Errorf("it has %d bytes free for a checkpoint of %d", free, unsaved)
	}
	if allowed := new(Ration).Allows(log, 1, 2, reserve); !allowed || pressedAt == 0 || pressedAt > last*4/5 {
		t.Errorf("it asked for that at entry %d of %d, and has it: %v", pressedAt, last, allowed)
	}
	for range 3 {
		fill(last)
	}
	if free, _ := fill(last); free >= reserve || log.Pressed() {
		t.Errorf("though checkpoints have added nothing, it leaves %d bytes unused", free)
	}
}

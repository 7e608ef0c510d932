package wal

import (
	"errors"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// overZeros reports whether the newest segment is longer than what has been written to it.
func (w *writing) overZeros(t *testing.T) bool {
	data, err := disk.ReadFile(w.node.Disk(), fileName(segmentPattern, w.log.segment))
	must(t, err)
	return len(data) > w.log.size
}

func TestPowerLossOverZerosKeepsAllThatWasConfirmed(t *testing.T) {
	overZeros := 0
	for seed := range uint64(100) {
		w := startWriting(t, seed)
		for range 4 {
			w.send(100+w.sim.Rand().IntN(100), time.Duration(w.sim.Rand().IntN(2000))*time.Microsecond)
			if w.overZeros(t) {
				overZeros++
			}
			w.node.Crash()
			w.node.Start()
			w.sim.Run(10 * time.Millisecond)
			terms, damaged := readAll(t, w.log, 0)
			if uint64(len(terms)) < w.confirmed || damaged != nil || w.log.State(0).Damaged {
				t.Fatalf("seed %d: %d of %d entries, %v damaged, %+v", seed, len(terms), w.confirmed, damaged, w.log.State(0))
			}
			w.sent, w.confirmed = w.log.Last(0), w.log.Last(0)
		}
	}
	if overZeros < 50 {
		t.Errorf("only %d of 400 power cuts met a segment that was filled in advance", overZeros)
	}
}

func TestLargeBatchesAreNotWrittenTwice(t *testing.T) {
	w := startWriting(t, 1)
	fills := 0
	w.sim.Observe = func(_, to actor.Addr, _ any) {
		if to.Port == actor.PortLogSpare && w.sent > 10 {
			fills++
		}
	}
	for w.sent < 30 {
		w.sent++
		large := Entry{Index: w.sent, Term: 1, Data: make([]byte, 8*smallBatchBytes)}
		w.node.Post(actor.Addr{Node: w.node.ID(), Port: actor.PortMain}, &Write{Entries: []Entry{large}})
		w.sim.Run(50 * time.Millisecond)
	}
	if fills > 0 || w.confirmed != 30 {
		t.Errorf("%d fills for %d large batches", fills, w.confirmed)
	}
}

// keepsFiles is a disk on which nothing can be removed.
type keepsFiles struct{ disk.FS }

func (keepsFiles) Remove(string) error { return errors.New("planted") }

func TestASpareThatMayBeASegmentIsNeverOverwritten(t *testing.T) {
	fs := disk.NewMem(1)
	must(t, disk.WriteFile(fs, spareName, []byte("records")))
	err := (&filler{fs: keepsFiles{fs}}).write(zeroing{to: 4096})
	if data, _ := disk.ReadFile(fs, spareName); err == nil || string(data) != "records" {
		t.Errorf("the fill ended in %v, and left %d bytes", err, len(data))
	}
}

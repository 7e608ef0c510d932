package wal

import (
	"errors"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// writing is a node whose client sends entries of lane 0 to the writer.
type writing struct {
	sim             *simnet.Sim
	node            *simnet.Node
	log             *Log
	sent, confirmed uint64
}

func startWriting(t *testing.T, seed uint64) *writing {
	w := &writing{sim: simnet.New(seed)}
	w.node = w.sim.Add(model.NodeOf(model.Journal, 1), func(n *simnet.Node) {
		w.log = open(t, n.Disk())
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			Start(env, w.log)
			return simnet.Func(func(_ actor.Addr, msg any) {
				written, ok := msg.(Written)
				if !ok {
					env.Send(actor.Addr{Node: n.ID(), Port: actor.PortLog}, msg)
				} else if w.confirmed++; written.Write.Entries[0].Index != w.confirmed {
					t.Errorf("entry %d was confirmed out of order", written.Write.Entries[0].Index)
				}
			})
		})
	})
	return w
}

func (w *writing) send(count int, gap time.Duration) {
	for range count {
		w.sent++
		w.node.Post(actor.Addr{Node: w.node.ID(), Port: actor.PortMain}, &Write{Entries: []Entry{entry(0, w.sent, 1)}})
		w.sim.Run(gap)
	}
}

func TestWaitingWritesShareASync(t *testing.T) {
	w := startWriting(t, 1)
	w.node.Disk().SetSpeed(disk.Speed{Sync: 10 * time.Millisecond})
	w.send(100, 100*time.Microsecond)
	if w.sim.Run(100 * time.Millisecond); w.confirmed != 100 {
		t.Errorf("%d of 100 writes took the time of 11 syncs", w.confirmed)
	}
}

func TestPowerLossKeepsAllThatWasConfirmed(t *testing.T) {
	for seed := range uint64(100) {
		w := startWriting(t, seed)
		for range 5 {
			w.send(w.sim.Rand().IntN(100), 100*time.Microsecond)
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
}

func TestWritesWaitOutABadDisk(t *testing.T) {
	for name, spoil := range map[string]func(*disk.Mem){
		"full":    func(m *disk.Mem) { m.SetCapacity(m.Used() + 200) },
		"failing": func(m *disk.Mem) { m.SetFailure(errors.New("I/O error")) },
	} {
		t.Run(name, func(t *testing.T) {
			w := startWriting(t, 1)
			w.send(10, time.Millisecond)
			spoil(w.node.Disk())
			w.send(50, 100*time.Millisecond)
			if w.log.Writable() || w.confirmed > 15 {
				t.Fatalf("%d writes were confirmed", w.confirmed)
			}
			w.node.Disk().SetCapacity(1 << 40)
			w.node.Disk().SetFailure(nil)
			w.sim.Run(3 * checkInterval)
			w.node.Crash()
			terms, _ := readAll(t, open(t, w.node.Disk()), 0)
			if !w.log.Writable() || w.confirmed != w.sent || uint64(len(terms)) != w.sent {
				t.Errorf("of %d writes, %d were confirmed and %d kept", w.sent, w.confirmed, len(terms))
			}
		})
	}
}

package wal

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/stages"
)

const (
	// maxBatchBytes is about the most that one sync covers.
	maxBatchBytes = 16 << 20
	// checkInterval spaces out looks at the free space, and retries on a failing disk.
	checkInterval = 100 * time.Millisecond
)

// Start spawns the actor at PortLog, which takes *Write and *Patch messages from its own node.
// A write that fails is kept, with all behind it, and tried again until the disk takes it.
func Start(env actor.Env, log *Log) {
	env.Spawn(actor.PortLogSpare, func(env actor.Env) actor.Actor { return &filler{env: env, fs: log.fs} })
	env.Spawn(actor.PortLog, func(env actor.Env) actor.Actor {
		w := &writer{env: env, log: log, room: log.Writable()}
		w.watch()
		return w
	})
}

type writer struct {
	env     actor.Env
	log     *Log
	writes  []*Write
	senders []actor.Addr // of writes

	failing   bool // the last write failed
	room      bool
	checkedAt time.Duration
	timerSet  bool
}

type recheck struct{}

func (w *writer) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *Write:
		w.writes, w.senders = append(w.writes, msg), append(w.senders, from)
	case *Patch:
		if err := w.log.patch(msg); err != nil {
			w.env.Log().Warn("cannot save repaired entries", "lane", msg.Lane, "error", err)
		}
	case zeroing:
		w.log.spare.filled(msg)
	case recheck:
		w.timerSet = false
	}
}

func (w *writer) Flush() {
	if w.failing && w.timerSet {
		return
	}
	for len(w.writes) > 0 && w.commitBatch() {
	}
	if now := w.env.Uptime(); now-w.checkedAt >= checkInterval {
		w.room, w.checkedAt = w.log.hasRoom(), now
	}
	w.watch()
	if next, due := w.log.nextFill(); due {
		w.env.Send(actor.Addr{Node: w.env.Self().Node, Port: actor.PortLogSpare}, next)
	}
}

func (w *writer) commitBatch() bool {
	n := 0
	for size := 0; n < len(w.writes) && size < maxBatchBytes; n++ {
		for _, e := range w.writes[n].Entries {
			size += headerBytes + len(e.Data)
		}
	}
	began := w.env.Uptime()
	err := w.log.commit(w.writes[:n])
	stages.Log.Took(w.env.Uptime() - began)
	if err != nil && !w.failing {
		w.env.Log().Error("the log cannot be written; free some space or check the disk", "error", err)
	}
	if w.failing = err != nil; w.failing {
		return false
	}
	for i, write := range w.writes[:n] {
		w.env.Send(w.senders[i], Written{write})
	}
	w.writes, w.senders = slices.Delete(w.writes, 0, n), slices.Delete(w.senders, 0, n)
	return true
}

// watch publishes whether the log is writable, and keeps looking while it is not.
func (w *writer) watch() {
	writable := w.room && !w.failing
	w.log.room.failing.Store(w.failing)
	if w.log.writable.Swap(writable) != writable {
		w.env.Log().Warn("the log's disk changed state", "writable", writable, "reserve_bytes", w.log.options.ReserveBytes)
	}
	if !writable && !w.timerSet {
		w.timerSet = true
		w.env.After(checkInterval, recheck{})
	}
}

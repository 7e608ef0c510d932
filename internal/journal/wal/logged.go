package wal

import "sync/atomic"

// A write of backlogEntries is that of a replica which catches up. Under any load, a lane puts what waits into few entries.
const backlogEntries = 256

var logged atomic.Uint64

// Logged returns how many bytes of entries the logs of this process have saved, other than in catching up.
func Logged() uint64 { return logged.Load() }

func countLogged(writes []*Write) {
	bytes := 0
	for _, w := range writes {
		if len(w.Entries) >= backlogEntries {
			continue
		}
		for _, e := range w.Entries {
			bytes += headerBytes + len(e.Data)
		}
	}
	logged.Add(uint64(bytes))
}

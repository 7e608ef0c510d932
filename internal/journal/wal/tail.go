package wal

// cachedEntryOverheadBytes stands for what an entry costs in memory besides its data.
const cachedEntryOverheadBytes = 128

// mostCachedEntries keeps a quiet lane's small entries from filling the cache with history that nobody reads.
// Each is an object to the collector, which would give the heap twice their size again.
const mostCachedEntries = 1 << 15

// tail caches a lane's newest entries, with no gaps.
type tail struct {
	entries []Entry
	bytes   int
}

func cachedBytes(e Entry) int { return len(e.Data) + cachedEntryOverheadBytes }

// add caches an entry in place of any at or after its index.
func (t *tail) add(e Entry) {
	for n := len(t.entries); n > 0 && t.entries[n-1].Index != e.Index-1; n-- {
		t.bytes -= cachedBytes(t.entries[n-1])
		t.entries[n-1] = Entry{}
		t.entries = t.entries[:n-1]
	}
	t.entries = append(t.entries, e)
	t.bytes += cachedBytes(e)
	if len(t.entries) > mostCachedEntries {
		t.dropOldest()
	}
}

func (t *tail) dropOldest() {
	t.bytes -= cachedBytes(t.entries[0])
	t.entries[0] = Entry{}
	t.entries = t.entries[1:]
}

// Clip returns a copy of those of the consecutive entries that lie in [lo, hi) and fit in
// maxBytes, or at least the first of them. It returns nil if entry lo is not among them.
func Clip(entries []Entry, lo, hi uint64, maxBytes int) []Entry {
	if len(entries) == 0 || lo < entries[0].Index || lo > entries[len(entries)-1].Index {
		return nil
	}
	entries = entries[lo-entries[0].Index:]
	n := 0
	for ; n < len(entries) && entries[n].Index < hi; n++ {
		if maxBytes -= headerBytes + len(entries[n].Data); maxBytes < 0 && n > 0 {
			break
		}
	}
	return append([]Entry(nil), entries[:n]...)
}

// trimTails evicts from the largest tail first, so that a busy lane cannot empty a quiet one's.
func (l *Log) trimTails() {
	for {
		var largest *tail
		total := 0
		for _, id := range l.laneIDs {
			t := &l.lanes[id].tail
			total += t.bytes
			if largest == nil || t.bytes > largest.bytes {
				largest = t
			}
		}
		if total <= l.options.CacheBytes {
			return
		}
		largest.dropOldest()
	}
}

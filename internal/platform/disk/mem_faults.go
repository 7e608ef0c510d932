package disk

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"
)

// sectorSize is the unit in which an unsynced write survives or is lost.
const sectorSize = 512

// fate is what a crash does to the unsynced changes of one file, or of the folders.
type fate int

const (
	loseAll fate = iota
	keepAll
	// keepPrefix keeps changes in order up to a point, which may be any byte of a write.
	keepPrefix
	// keepSome keeps any sectors and changes, in no order.
	keepSome
	fates
)

// Crash cuts the power. Each unsynced write and folder change is kept, lost or
// torn, by the seed. Open files stop working.
func (m *Mem) Crash() { m.crash(func() fate { return fate(m.rand.IntN(int(fates))) }) }

// CrashLosingAll is a Crash that keeps nothing unsynced.
func (m *Mem) CrashLosingAll() { m.crash(func() fate { return loseAll }) }

func (m *Mem) crash(draw func() fate) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
	now, folders := m.clock.Now(), draw()
	for _, r := range m.renames {
		if r.durable <= now || r.made <= now && m.survives(&folders) {
			r.apply(m.settled)
		}
	}
	m.files, m.renames = maps.Clone(m.settled), nil
	for _, name := range m.names() {
		m.crashFile(m.files[name], now, draw())
	}
	m.separate()
}

// separate gives each name its own file: losing one of two renames can leave both names on one.
func (m *Mem) separate() {
	seen := map[*inode]bool{}
	for _, name := range m.names() {
		file := m.files[name]
		if seen[file] {
			file = &inode{data: slices.Clone(file.data)}
			m.files[name], m.settled[name] = file, file
		}
		seen[file] = true
	}
}

// survives decides on the next change, and ends a kept prefix at the first loss.
func (m *Mem) survives(f *fate) bool {
	if *f == keepPrefix && m.rand.IntN(3) == 0 {
		*f = loseAll
	}
	return *f == keepAll || *f == keepPrefix || *f == keepSome && m.rand.IntN(2) == 0
}

func (m *Mem) crashFile(file *inode, now time.Duration, f fate) {
	changes, written := file.rewind()
	for i, c := range changes {
		data, saved, before := written[i], c.durable <= now, f
		switch {
		case c.made > now:
		case c.truncation:
			if saved || m.survives(&f) {
				file.resize(c.offset)
			}
		case !saved && f == keepSome:
			for offset := c.offset; len(data) > 0; {
				n := min(len(data), sectorSize-offset%sectorSize)
				if m.survives(&f) {
					file.put(offset, data[:n])
				}
				data, offset = data[n:], offset+n
			}
		case saved || m.survives(&f):
			file.put(c.offset, data)
		case before == keepPrefix:
			file.put(c.offset, data[:m.rand.IntN(len(data)+1)])
		}
	}
}

// Kill ends the process but not the machine. Open files stop working; unsynced
// changes stay visible, and a later Crash can still lose them.
func (m *Mem) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
	now := m.clock.Now()
	cut := func(t timing) timing {
		if t.durable > now {
			t.durable = never
		}
		return t
	}
	m.renames = slices.DeleteFunc(m.renames, func(r rename) bool { return r.made > now })
	m.files = maps.Clone(m.settled)
	reachable := slices.Collect(maps.Values(m.settled))
	for i, r := range m.renames {
		m.renames[i].timing = cut(r.timing)
		r.apply(m.files)
		if r.file != nil {
			reachable = append(reachable, r.file)
		}
	}
	for _, file := range reachable {
		changes, written := file.rewind()
		for i, c := range changes {
			if c.made > now {
				continue
			}
			if c.truncation {
				file.truncate(c.made, c.offset)
			} else {
				file.write(c.made, c.offset, written[i])
			}
			file.changes[len(file.changes)-1].timing = cut(c.timing)
		}
	}
}

// FlipBit damages one bit, chosen evenly among the files whose names start with
// prefix. Zeros at a file's end are spared, as they may only be room. It returns
// where, or false if there is nothing else.
func (m *Mem) FlipBit(prefix string) (name string, offset int64, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := slices.DeleteFunc(m.names(), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	content := func(name string) []byte { return bytes.TrimRight(m.files[name].data, "\x00") }
	total := 0
	for _, name := range names {
		total += len(content(name))
	}
	at := m.rand.IntN(max(total, 1))
	for _, name := range names {
		data := content(name)
		if at < len(data) {
			data[at] ^= 1 << m.rand.IntN(8)
			return name, int64(at), true
		}
		at -= len(data)
	}
	return "", 0, false
}

// Clone copies the files as they are now onto a new disk, as a backup would.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := NewMem(m.rand.Uint64())
	for name, file := range m.files {
		clone.files[name] = &inode{data: slices.Clone(file.data)}
	}
	clone.settled = maps.Clone(clone.files)
	return clone
}

// Restore rolls the disk back to a Clone. Open files stop working.
func (m *Mem) Restore(backup *Mem) {
	backup = backup.Clone()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
	m.files, m.settled, m.renames = backup.files, backup.settled, nil
}

// Wipe empties the disk. Open files stop working.
func (m *Mem) Wipe() { m.Restore(NewMem(0)) }

// Used returns the total size of the files.
func (m *Mem) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used()
}

// SetCapacity sets the total size past which writes fail with ErrFull.
func (m *Mem) SetCapacity(bytes int64) { set(m, &m.capacity, bytes) }

// SetSpeed sets how long operations take.
func (m *Mem) SetSpeed(speed Speed) { set(m, &m.speed, speed) }

// SetClock makes operations take a simulator's time, in place of sleeping.
func (m *Mem) SetClock(clock Clock) { set(m, &m.clock, clock) }

// SetFailure makes every operation fail with err, until it is set to nil.
func (m *Mem) SetFailure(err error) { set(m, &m.failure, err) }

func set[T any](m *Mem, field *T, value T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	*field = value
}

// Stall blocks the goroutines that use the disk until release is called.
// Under a simulator, which has one thread, use SetSpeed.
func (m *Mem) Stall() (release func()) {
	m.stall.Lock()
	return m.stall.Unlock
}

// Names lists every file.
func (m *Mem) Names() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.names()
}

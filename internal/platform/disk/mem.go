package disk

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
)

// Clock is the time that a Mem's operations take. A simulator runs a caller to its
// end at once, so the caller's own time may run ahead of Now; a crash then undoes
// whatever the caller had not yet reached.
type Clock interface {
	// Now is the time at which a crash would land.
	Now() time.Duration
	// Spend delays the caller, and returns the caller's time afterwards.
	Spend(d time.Duration) time.Duration
}

// sleeper is the Clock of ordinary goroutines, which never run ahead.
type sleeper struct{}

func (sleeper) Now() time.Duration { return 0 }

func (sleeper) Spend(d time.Duration) time.Duration {
	time.Sleep(d)
	return 0
}

// Speed is how long a Mem's operations take. The zero value takes no time.
type Speed struct {
	// Access is the cost of any operation but a sync.
	Access time.Duration
	// Sync is the mean cost of a sync. Each takes from half to one and a half times as long.
	Sync time.Duration
	// BytesPerSecond limits reads and writes, unless it is 0.
	BytesPerSecond int64
}

// never is the time at which a change that nobody has synced becomes durable.
const never = time.Duration(math.MaxInt64)

// timing says when a change was made, and when a sync finishes saving it.
type timing struct{ made, durable time.Duration }

// Mem is an FS in memory that fails on demand. The same seed and calls give the same damage.
type Mem struct {
	// stall is read-locked to pass, and write-locked by Stall.
	stall sync.RWMutex

	mu    sync.Mutex
	rand  *rand.Rand
	clock Clock
	speed Speed
	// files is what callers see. It is settled with renames applied in order.
	files, settled map[string]*inode
	renames        []rename
	capacity       int64
	failure        error
	// boot counts crashes. Files opened in an earlier one are dead.
	boot int
}

// rename is a change to a folder: a creation has no from, and a removal has no to.
type rename struct {
	timing
	from, to string
	file     *inode
}

func (r rename) apply(files map[string]*inode) {
	delete(files, r.from)
	if r.to != "" {
		files[r.to] = r.file
	}
}

// NewMem returns an empty disk of one tebibyte, whose operations take no time.
func NewMem(seed uint64) *Mem {
	return &Mem{
		rand: rand.New(rand.NewPCG(seed, 0)), clock: sleeper{}, capacity: 1 << 40,
		files: map[string]*inode{}, settled: map[string]*inode{},
	}
}

// begin waits out an operation's cost and locks the disk. It returns when the operation ends.
func (m *Mem) begin(size int, isSync bool) time.Duration {
	m.stall.RLock()
	defer m.stall.RUnlock()
	m.mu.Lock()
	cost, clock := m.speed.Access, m.clock
	if isSync && m.speed.Sync > 0 {
		cost = m.speed.Sync/2 + time.Duration(m.rand.Int64N(int64(m.speed.Sync)))
	}
	if m.speed.BytesPerSecond > 0 {
		cost += time.Duration(int64(size) * int64(time.Second) / m.speed.BytesPerSecond)
	}
	m.mu.Unlock()
	end := clock.Spend(cost)
	m.mu.Lock()
	return end
}

func (m *Mem) find(op, name string) (*inode, error) {
	file, err := m.files[path.Clean(name)], m.failure
	if err == nil && file == nil {
		err = fs.ErrNotExist
	}
	if err != nil {
		return nil, &fs.PathError{Op: op, Path: name, Err: err}
	}
	return file, nil
}

func (m *Mem) link(at time.Duration, from, to string, file *inode) {
	r := rename{timing{at, never}, from, to, file}
	r.apply(m.files)
	m.renames = append(m.renames, r)
}

// Create implements FS.
func (m *Mem) Create(name string) (File, error) {
	at := m.begin(0, false)
	defer m.mu.Unlock()
	if m.failure != nil {
		return nil, &fs.PathError{Op: "create", Path: name, Err: m.failure}
	}
	file := m.files[path.Clean(name)]
	if file == nil {
		file = &inode{}
		m.link(at, "", path.Clean(name), file)
	} else {
		file.truncate(at, 0)
	}
	return &memFile{disk: m, inode: file, name: name, boot: m.boot}, nil
}

// Open implements FS.
func (m *Mem) Open(name string) (File, error) {
	m.begin(0, false)
	defer m.mu.Unlock()
	file, err := m.find("open", name)
	if err != nil {
		return nil, err
	}
	return &memFile{disk: m, inode: file, name: name, boot: m.boot}, nil
}

// List implements FS.
func (m *Mem) List(dir string) ([]string, error) {
	m.begin(0, false)
	defer m.mu.Unlock()
	var names []string
	for name := range m.files {
		if inFolder(name, dir) {
			names = append(names, path.Base(name))
		}
	}
	slices.Sort(names)
	return names, m.failure
}

func inFolder(name, dir string) bool { return name != "" && path.Dir(name) == path.Clean(dir) }

// Remove implements FS.
func (m *Mem) Remove(name string) error {
	at := m.begin(0, false)
	defer m.mu.Unlock()
	_, err := m.find("remove", name)
	if err == nil {
		m.link(at, path.Clean(name), "", nil)
	}
	return err
}

// RemoveAll implements FS. A Mem has only files, so no later sync could name these folders, and it syncs them itself.
func (m *Mem) RemoveAll(dir string) (err error) {
	for _, name := range m.Names() {
		if strings.HasPrefix(name, path.Clean(dir)+"/") {
			err = errors.Join(err, m.Remove(name), m.SyncDir(path.Dir(name)))
		}
	}
	return err
}

// Link implements FS.
func (m *Mem) Link(from, to string) error {
	at := m.begin(0, false)
	defer m.mu.Unlock()
	file, err := m.find("link", from)
	if err == nil {
		m.link(at, "", path.Clean(to), file)
	}
	return err
}

// Rename implements FS.
func (m *Mem) Rename(from, to string) error {
	at := m.begin(0, false)
	defer m.mu.Unlock()
	file, err := m.find("rename", from)
	if err == nil {
		m.link(at, path.Clean(from), path.Clean(to), file)
	}
	return err
}

// SyncDir implements FS.
func (m *Mem) SyncDir(dir string) error {
	end := m.begin(0, true)
	defer m.mu.Unlock()
	if m.failure != nil {
		return &fs.PathError{Op: "sync", Path: dir, Err: m.failure}
	}
	now, open := m.clock.Now(), m.renames[:0]
	for _, r := range m.renames {
		if inFolder(r.from, dir) || inFolder(r.to, dir) {
			r.durable = min(r.durable, end)
		}
		if r.durable <= now && !slices.ContainsFunc(open, r.overlaps) {
			r.apply(m.settled)
		} else {
			open = append(open, r)
		}
	}
	clear(m.renames[len(open):])
	m.renames = open
	return nil
}

// overlaps reports whether the order of two changes matters.
func (r rename) overlaps(other rename) bool {
	names := func(name string) bool { return name != "" && (name == other.from || name == other.to) }
	return names(r.from) || names(r.to)
}

// Free implements FS.
func (m *Mem) Free() (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.free(), m.failure
}

func (m *Mem) free() int64 { return max(0, m.capacity-m.used()) }

func (m *Mem) used() (total int64) {
	for _, file := range m.files {
		total += int64(len(file.data))
	}
	return total
}

func (m *Mem) names() []string { return slices.Sorted(maps.Keys(m.files)) }

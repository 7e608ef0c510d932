package disk

import (
	"sync"
	"time"
)

// SlowOperation is what one write or sync takes on a slowed disk: 20 a second, one at a time.
const SlowOperation = 50 * time.Millisecond

// Slowed returns a folder whose writes and syncs are slow whenever slow says so.
// It rehearses a failing disk. Reads stay fast, as the page cache serves most of them.
func Slowed(fs FS, slow func() bool) FS { return &slowFS{FS: fs, slow: slow} }

type slowFS struct {
	FS
	slow func() bool
	busy sync.Mutex
}

func (s *slowFS) operate() {
	if s.slow() {
		s.busy.Lock()
		defer s.busy.Unlock()
		if s.slow() {
			time.Sleep(SlowOperation)
		}
	}
}

func (s *slowFS) Create(name string) (File, error) { return s.wrap(s.FS.Create(name)) }
func (s *slowFS) Open(name string) (File, error)   { return s.wrap(s.FS.Open(name)) }

func (s *slowFS) wrap(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{file, s}, nil
}

func (s *slowFS) SyncDir(dir string) error {
	s.operate()
	return s.FS.SyncDir(dir)
}

type slowFile struct {
	File
	fs *slowFS
}

func (f slowFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.operate()
	return f.File.WriteAt(data, offset)
}

func (f slowFile) Sync() error {
	f.fs.operate()
	return f.File.Sync()
}

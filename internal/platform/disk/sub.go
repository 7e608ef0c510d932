package disk

import "path"

// Sub returns a folder of an FS as an FS of its own.
func Sub(fs FS, dir string) FS { return subFS{fs, dir} }

type subFS struct {
	fs  FS
	dir string
}

func (s subFS) in(name string) string { return path.Join(s.dir, name) }

func (s subFS) Create(name string) (File, error)  { return s.fs.Create(s.in(name)) }
func (s subFS) Open(name string) (File, error)    { return s.fs.Open(s.in(name)) }
func (s subFS) List(dir string) ([]string, error) { return s.fs.List(s.in(dir)) }
func (s subFS) Remove(name string) error          { return s.fs.Remove(s.in(name)) }
func (s subFS) RemoveAll(dir string) error        { return s.fs.RemoveAll(s.in(dir)) }
func (s subFS) Rename(from, to string) error      { return s.fs.Rename(s.in(from), s.in(to)) }
func (s subFS) Link(from, to string) error        { return s.fs.Link(s.in(from), s.in(to)) }
func (s subFS) SyncDir(dir string) error          { return s.fs.SyncDir(s.in(dir)) }
func (s subFS) Free() (int64, error)              { return s.fs.Free() }

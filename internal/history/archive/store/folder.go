package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// folder is a store whose calls all pass a watchdog, so that they end even if its server hangs.
type folder struct {
	path     string
	watchdog *watchdog
}

func (f *folder) Location() string { return f.path }
func (f *folder) Close() error     { return nil }

func (f *folder) Make(ctx context.Context) error {
	return f.watchdog.try(ctx, func() error {
		if err := checkMounted(f.path, settingsFolder, presentMounts); err != nil {
			return err
		}
		return disk.MakeDir(f.path)
	})
}

func (f *folder) read(ctx context.Context, key string, use func(*os.File) error) error {
	return f.inside(ctx, func(root *os.Root) error {
		file, err := root.Open(key)
		if errors.Is(err, fs.ErrNotExist) {
			return missing(key)
		} else if err != nil {
			return err
		}
		defer file.Close()
		return use(file)
	})
}

func (f *folder) Read(ctx context.Context, key string, to io.Writer) error {
	lent := &lentWriter{ctx: ctx, to: to}
	defer lent.takeBack()
	return f.watchdog.try(ctx, func() error {
		return f.read(ctx, key, func(file *os.File) error {
			_, err := io.Copy(lent, file)
			return err
		})
	})
}

func (f *folder) ReadRange(ctx context.Context, key string, offset, size uint64) ([]byte, error) {
	return ask(ctx, f.watchdog, func() ([]byte, error) {
		data := make([]byte, size)
		return data, f.read(ctx, key, func(file *os.File) error {
			_, err := file.ReadAt(data, int64(offset))
			if errors.Is(err, io.EOF) {
				return missing(key)
			}
			return err
		})
	})
}

func (f *folder) Create(ctx context.Context, key string, data []byte) error {
	return f.write(Freeing(ctx), key, Bytes(data), nameOnce) // Such objects are small, and some tell of revocations.
}

func (f *folder) Write(ctx context.Context, key string, fill func(io.Writer) error) error {
	return f.write(ctx, key, fill, (*os.Root).Rename)
}

// nameOnce links, since two processes that looked and then renamed could each read back its own file.
// A file system that has no links is left with that.
func nameOnce(root *os.Root, temporary, name string) error {
	if err := root.Link(temporary, name); err == nil || errors.Is(err, fs.ErrExist) {
		return nil
	}
	if _, err := root.Stat(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return root.Rename(temporary, name)
}

// write syncs a file before it gets its name, so that a power cut leaves no empty object.
func (f *folder) write(ctx context.Context, key string, fill func(io.Writer) error, name func(root *os.Root, from, to string) error) error {
	ctx = Steady(ctx)
	temporary := key + "." + rand.Text() + ".tmp"
	file, err := ask(ctx, f.watchdog, func() (file *os.File, err error) {
		err = f.inside(ctx, func(root *os.Root) (err error) {
			if err = root.MkdirAll(path.Dir(key), 0o700); err == nil {
				file, err = root.Create(temporary)
			}
			return err
		})
		return file, err
	})
	if err != nil {
		return err
	}
	if err = fill(watchedFile{ctx, f.watchdog, file}); err == nil {
		err = f.watchdog.do(ctx, func() error {
			err := file.Sync()
			if err == nil && ctx.Value(freeingKey{}) == nil {
				err = leavesReserve(file)
			}
			if err := errors.Join(err, file.Close(), ctx.Err()); err != nil {
				return err
			}
			return f.inside(ctx, func(root *os.Root) error { return name(root, temporary, key) })
		})
	}
	if f.discard(ctx, file, temporary); err != nil {
		return err
	}
	return f.Sync(ctx, key)
}

// discard begins even if the folder is silent, so that the temporary file goes once it answers. One that stays does no harm.
func (f *folder) discard(ctx context.Context, temporary *os.File, key string) {
	gone := make(chan error, 1)
	go func() {
		gone <- errors.Join(temporary.Close(), f.inside(ctx, func(root *os.Root) error { return root.Remove(key) }))
	}()
	_ = f.watchdog.try(ctx, func() error { return <-gone })
}

func (f *folder) Sync(ctx context.Context, key string) error {
	var names []string
	for ; key != "."; key = path.Dir(key) {
		names = append(names, key)
	}
	for _, name := range append(names, ".") {
		if err := f.watchdog.do(ctx, func() error { return f.read(ctx, name, (*os.File).Sync) }); err != nil {
			return err
		}
	}
	return nil
}

type watchedFile struct {
	ctx      context.Context
	watchdog *watchdog
	file     *os.File
}

func (w watchedFile) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	return askWithin(w.ctx, w.watchdog, endless, func() (int, error) { return w.file.Write(data) })
}

// lentWriter keeps a call that was left behind from its caller's writer.
type lentWriter struct {
	ctx context.Context
	mu  sync.Mutex
	to  io.Writer
}

func (l *lentWriter) Write(data []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	gotOn(l.ctx)
	return l.to.Write(data)
}

func (l *lentWriter) takeBack() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.to = io.Discard
}

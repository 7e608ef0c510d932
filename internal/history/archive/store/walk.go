package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
)

// readsAtOnce bounds the buffers of those who read ahead.
const readsAtOnce = 10

// Visit takes a name. Its size may cost a call of its own, and is 0 if the object has gone.
type Visit = func(name string, size func() int64)

func (*bucket) Width() int { return readsAtOnce }
func (*folder) Width() int { return readsAtOnce }

// Width implements Store. A simulator draws its faults call by call, so their order must not vary, unless it stands for a distant bucket.
func (m *Memory) Width() int {
	if m.roundTrip.Load() > 0 {
		return readsAtOnce
	}
	return 1
}

func (b *bucket) Walk(ctx context.Context, prefix, from string, visit Visit) error {
	options := &blob.ListOptions{Prefix: prefix, Delimiter: "/", BeforeList: func(as func(any) bool) error {
		var request *s3.ListObjectsV2Input
		if as(&request) && from != "" && request.Prefix != nil && request.ContinuationToken == nil {
			request.StartAfter = new(*request.Prefix + from[:len(from)-1])
		}
		return nil
	}}
	return b.use(ctx, prefix, func(opened *blob.Bucket) error {
		for token := blob.FirstPageToken; len(token) > 0; {
			page, next, err := opened.ListPage(ctx, token, listedAtOnce, options)
			if err != nil {
				return err
			}
			for _, object := range page {
				if name := strings.TrimSuffix(strings.TrimPrefix(object.Key, prefix), "/"); name >= from {
					visit(name, func() int64 { return object.Size })
				}
			}
			token = next
		}
		return nil
	})
}

func (f *folder) Walk(ctx context.Context, prefix, from string, visit Visit) error {
	dir, start := path.Split(prefix)
	root, err := ask(ctx, f.watchdog, func() (*os.Root, error) { return f.open(ctx) })
	if err != nil {
		return err
	}
	defer root.Close()
	opened, err := ask(ctx, f.watchdog, func() (*os.File, error) { return openListing(root, path.Clean(dir)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { go opened.Close() }() // It waits for a read that hangs.
	for {
		files, err := ask(ctx, f.watchdog, func() ([]fs.DirEntry, error) { return nextObjects(root, dir, opened, listedAtOnce) })
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, file := range files {
			if rest, found := strings.CutPrefix(file.Name(), start); found && rest >= from {
				visit(rest, func() int64 { return f.sizeOf(ctx, file) })
			}
		}
	}
}

// openListing is root.Open for a large folder. Listing what that returns would cost a call for each entry.
func openListing(root *os.Root, folder string) (*os.File, error) {
	want, err := root.Stat(folder)
	if err != nil {
		return nil, err
	}
	if dir, err := os.Open(filepath.Join(root.Name(), folder)); err == nil {
		if got, err := dir.Stat(); err == nil && os.SameFile(got, want) {
			return dir, nil
		}
		_ = dir.Close() // It was only read.
	}
	return root.Open(folder)
}

// nextObjects reads so many entries, and returns the objects and the folders that hold one.
// A write makes its folder first, and a bucket would list nothing until the write has ended.
func nextObjects(root *os.Root, folder string, dir *os.File, entries int) ([]fs.DirEntry, error) {
	files, err := dir.ReadDir(entries)
	if errors.Is(err, fs.ErrNotExist) { // A folder goes with its last object.
		files, err = nil, io.EOF
	}
	return slices.DeleteFunc(files, func(file fs.DirEntry) bool {
		if file.IsDir() {
			return holdsNothing(root, path.Join(folder, file.Name()))
		}
		return path.Ext(file.Name()) == ".tmp"
	}), err
}

func holdsNothing(root *os.Root, folder string) bool {
	dir, err := root.Open(folder)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer dir.Close()
	for {
		if found, err := nextObjects(root, folder, dir, 1); len(found) > 0 || err != nil {
			return errors.Is(err, io.EOF)
		}
	}
}

func (f *folder) sizeOf(ctx context.Context, file fs.DirEntry) int64 {
	if info, err := ask(ctx, f.watchdog, file.Info); err == nil {
		return info.Size()
	}
	return 0
}

// Walk implements Store.
func (m *Memory) Walk(_ context.Context, prefix, from string, visit Visit) error {
	sizes := map[string]int64{}
	err := m.call(prefix, false, func() {
		for key, data := range m.objects {
			if rest, found := strings.CutPrefix(key, prefix); found && rest >= from {
				name, _, _ := strings.Cut(rest, "/")
				sizes[name] = int64(len(data))
			}
		}
	})
	for name, size := range sizes {
		visit(name, func() int64 { return size })
	}
	return err
}

// list is List for any store.
func list(ctx context.Context, s Store, prefix string) (names []string, _ error) {
	err := s.Walk(ctx, prefix, "", func(name string, _ func() int64) { names = append(names, name) })
	slices.Sort(names)
	return names, err
}

func (b *bucket) List(ctx context.Context, prefix string) ([]string, error) {
	return list(ctx, b, prefix)
}

func (f *folder) List(ctx context.Context, prefix string) ([]string, error) {
	return list(ctx, f, prefix)
}

// List implements Store.
func (m *Memory) List(ctx context.Context, prefix string) ([]string, error) {
	return list(ctx, m, prefix)
}

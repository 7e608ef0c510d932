package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"
)

// A folder may be unmounted between any two calls, and its mount point then passes for a store that holds nothing and takes
// every write. So each call works within one opened folder, and calls that build on each other share a steady context.

// ErrRemounted marks a call that has met another folder than the earlier calls of its steady context.
var ErrRemounted = errors.New("the folder was unmounted or replaced while in use")

type steadyKey struct{}

// Steady returns a context whose calls to a location all reach the same folder, or fail.
// So what one of them has shown, such as whose the archive is, holds for what the others miss, write and delete.
func Steady(ctx context.Context) context.Context {
	if ctx.Value(steadyKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, steadyKey{}, new(sync.Map))
}

// open may hang.
func (f *folder) open(ctx context.Context) (*os.Root, error) {
	root, err := os.OpenRoot(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrAbsent
	}
	met, steady := ctx.Value(steadyKey{}).(*sync.Map)
	if err != nil || !steady {
		return root, err
	}
	now, err := root.Stat(".")
	if err == nil {
		if first, _ := met.LoadOrStore(f.path, now); os.SameFile(first.(fs.FileInfo), now) {
			return root, nil
		}
	}
	return nil, errors.Join(cmp.Or(err, ErrRemounted), root.Close())
}

// inside opens the folder for one use, and may hang.
func (f *folder) inside(ctx context.Context, use func(*os.Root) error) error {
	root, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer root.Close()
	return use(root)
}

package store

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"gocloud.dev/blob"
)

func (b *bucket) Delete(ctx context.Context, key string) error {
	if err := b.use(ctx, key, func(opened *blob.Bucket) error { return opened.Delete(ctx, key) }); !errors.Is(err, ErrMissing) && !refusedWith(err, "NotFound") {
		return err
	}
	return nil
}

func (f *folder) Delete(ctx context.Context, key string) error {
	return f.watchdog.do(ctx, func() error {
		if err := f.inside(ctx, func(root *os.Root) error { return root.Remove(key) }); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// Delete implements Store.
func (m *Memory) Delete(_ context.Context, key string) error {
	return m.call(key, true, func() { delete(m.objects, key) })
}

package store

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"gocloud.dev/blob"
)

func (b *bucket) Delete(ctx context.Context, key string) error {
	if err := b.use(ctx, key, func(opened *blob.Bucket) error { return opened.Delete(ctx, key) }); !errors.Is(err, ErrMissing) {
		return err
	}
	return nil
}

func (f *folder) Delete(ctx context.Context, key string) error {
	return f.watchdog.do(ctx, func() error {
		if err := os.Remove(f.file(key)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return f.checkPresent()
	})
}

// Delete implements Store.
func (m *Memory) Delete(_ context.Context, key string) error {
	return m.call(key, true, func() { delete(m.objects, key) })
}

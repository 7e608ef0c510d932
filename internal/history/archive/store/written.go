package store

import (
	"context"
	"os"
	"time"

	"gocloud.dev/blob"
)

func (b *bucket) Written(ctx context.Context, key string) (at time.Time, _ error) {
	err := b.use(ctx, key, func(opened *blob.Bucket) error {
		reader, err := opened.NewRangeReader(ctx, key, 0, 1, nil)
		if err != nil {
			return err
		}
		at = reader.ModTime()
		return reader.Close()
	})
	return at, err
}

func (f *folder) Written(ctx context.Context, key string) (time.Time, error) {
	return ask(ctx, f.watchdog, func() (at time.Time, err error) {
		err = f.read(ctx, key, func(file *os.File) error {
			info, err := file.Stat()
			if err == nil {
				at = info.ModTime()
			}
			return err
		})
		return at, err
	})
}

// Written implements Store.
func (m *Memory) Written(_ context.Context, key string) (time.Time, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, found := m.objects[key]; !found && m.dates != nil {
		return time.Time{}, missing(key)
	}
	return m.dates[key], nil
}

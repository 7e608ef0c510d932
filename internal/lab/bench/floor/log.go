package floor

import (
	"context"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// logBytes are written once beforehand, and then overwritten in a circle, so that no sync has to grow the file.
const logBytes = 8 << 20

// log saves entries in order. One sync covers all that came during the last.
type log struct {
	file   disk.File
	writes chan write
}

type write struct {
	data []byte
	done func()
}

func newLog(fs disk.FS) (*log, error) {
	file, err := fs.Create("floor")
	if err != nil {
		return nil, err
	}
	// The system caches a file in pieces as large as its writes, and a sync would pay for a large one.
	page := make([]byte, 4096)
	for at := 0; at < logBytes && err == nil; at += len(page) {
		_, err = file.WriteAt(page, int64(at))
	}
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return &log{file, make(chan write, queuedFrames)}, nil
}

// save never blocks. If the disk is that far behind, it drops the entry.
func (l *log) save(data []byte, done func()) {
	select {
	case l.writes <- write{data, done}:
	default:
	}
}

func (l *log) run(ctx context.Context) error {
	defer l.file.Close()
	var batch []write
	var buffer []byte
	for at := 0; ; at += len(buffer) {
		select {
		case <-ctx.Done():
			return nil
		case first := <-l.writes:
			batch, buffer = append(batch[:0], first), append(buffer[:0], first.data...)
		}
		for len(l.writes) > 0 {
			next := <-l.writes
			batch, buffer = append(batch, next), append(buffer, next.data...)
		}
		if at+len(buffer) > logBytes {
			at = 0
		}
		if _, err := l.file.WriteAt(buffer, int64(at)); err != nil {
			return err
		}
		if err := l.file.Sync(); err != nil {
			return err
		}
		for _, w := range batch {
			w.done()
		}
	}
}

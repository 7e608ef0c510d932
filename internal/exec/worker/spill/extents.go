package spill

import (
	"io"
	"sync"
)

// extents is a stored.File that lies in stretches of a shared one.
type extents struct {
	in *file

	mu   sync.RWMutex
	size int64
	list []extent
}

type extent struct{ at, size int64 }

func (e *extents) Size() int64 {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.size
}

func (e *extents) Write(p []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	at, err := e.in.append(p)
	if err != nil {
		return 0, err
	}
	size := int64(len(p))
	if last := len(e.list) - 1; last >= 0 && e.list[last].at+e.list[last].size == at {
		e.list[last].size += size
	} else {
		e.list = append(e.list, extent{at, size})
	}
	e.size += size
	return len(p), nil
}

func (e *extents) ReadAt(p []byte, offset int64) (done int, err error) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	for _, x := range e.list {
		if offset >= x.size {
			offset -= x.size
			continue
		}
		n, err := e.in.ReadAt(p[done:][:min(int64(len(p)-done), x.size-offset)], x.at+offset)
		if done, offset = done+n, 0; err != nil || done == len(p) {
			return done, err
		}
	}
	if done < len(p) {
		return done, io.EOF
	}
	return done, nil
}

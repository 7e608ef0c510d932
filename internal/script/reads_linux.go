package script

import (
	"encoding/binary"
	"sync"
	"syscall"
	"time"
)

// readWatcher gives read the name of each file that any program reads before it is written, until its end.
type readWatcher struct {
	read     func(name string)
	ended    chan struct{}
	watching sync.WaitGroup

	mu sync.Mutex
	// events is opened for the first file, which makes names.
	events int
	names  map[uint32]string
}

func newReadWatcher(read func(name string)) *readWatcher {
	return &readWatcher{read: read, ended: make(chan struct{})}
}

func (w *readWatcher) add(path, name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	select {
	case <-w.ended:
		return
	default:
	}
	if w.names == nil {
		var err error
		if w.events, err = syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC); err != nil { // Only Python's reads are then seen.
			return
		}
		w.names = map[uint32]string{}
		w.watching.Go(w.follow)
	}
	if len(w.names) < maxWatched {
		if watch, err := syscall.InotifyAddWatch(w.events, path, syscall.IN_ACCESS|syscall.IN_CLOSE_NOWRITE|syscall.IN_MODIFY|syscall.IN_ONESHOT); err == nil {
			w.names[uint32(watch)] = name
		}
	}
}

func (w *readWatcher) follow() {
	defer syscall.Close(w.events)
	for ticks, isLast := time.Tick(beat/10), false; !isLast; {
		select {
		case <-ticks:
		case <-w.ended:
			isLast = true
		}
		var event [syscall.SizeofInotifyEvent]byte // That of a file has no name.
		for n, _ := syscall.Read(w.events, event[:]); n == len(event); n, _ = syscall.Read(w.events, event[:]) {
			if binary.NativeEndian.Uint32(event[4:])&(syscall.IN_ACCESS|syscall.IN_CLOSE_NOWRITE) != 0 {
				w.mu.Lock()
				name := w.names[binary.NativeEndian.Uint32(event[:])]
				w.mu.Unlock()
				w.read(name)
			}
		}
	}
}

func (w *readWatcher) end() {
	w.mu.Lock()
	close(w.ended)
	w.mu.Unlock()
	w.watching.Wait()
}

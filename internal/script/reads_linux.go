package script

import (
	"bytes"
	"encoding/binary"
	"maps"
	"path/filepath"
	"slices"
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

// maxRead bounds the paths that a folderWatcher holds.
const maxRead = 100_000

// folderWatcher gathers the files in some folders that any program reads.
type folderWatcher struct {
	ended    chan struct{}
	watching sync.WaitGroup
	read     map[string]bool
}

func watchFolders(folders []string) *folderWatcher {
	if len(folders) == 0 {
		return nil
	}
	events, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	if err != nil {
		return nil
	}
	paths := map[uint32]string{}
	for _, folder := range folders {
		if watch, err := syscall.InotifyAddWatch(events, folder, syscall.IN_ACCESS); err == nil {
			paths[uint32(watch)] = folder
		}
	}
	w := &folderWatcher{ended: make(chan struct{}), read: map[string]bool{}}
	w.watching.Go(func() {
		defer syscall.Close(events)
		// One read takes a full queue, so a program that reads without pause cannot keep this busy.
		buffer := make([]byte, 1<<20)
		for ticks, isLast := time.Tick(beat/10), false; !isLast; {
			select {
			case <-ticks:
			case <-w.ended:
				isLast = true
			}
			n, _ := syscall.Read(events, buffer) // It may have none.
			for rest := buffer[:max(n, 0)]; len(rest) > 0 && len(w.read) < maxRead; {
				end := syscall.SizeofInotifyEvent + binary.NativeEndian.Uint32(rest[12:])
				if name := bytes.TrimRight(rest[syscall.SizeofInotifyEvent:end], "\x00"); len(name) > 0 {
					w.read[filepath.Join(paths[binary.NativeEndian.Uint32(rest)], string(name))] = true
				}
				rest = rest[end:]
			}
		}
	})
	return w
}

func (w *folderWatcher) end() []string {
	if w == nil {
		return nil
	}
	close(w.ended)
	w.watching.Wait()
	return slices.Sorted(maps.Keys(w.read))
}

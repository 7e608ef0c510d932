package script

import (
	"encoding/binary"
	"sync"
	"syscall"
	"time"
)

// watchReads gives read the name of each path that any program reads before it is written, until end is called.
func watchReads(names map[string]string, read func(name string)) (end func()) {
	if len(names) == 0 {
		return func() {}
	}
	events, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	if err != nil { // Only Python's reads are then seen.
		return func() {}
	}
	watches := map[uint32]string{}
	for path, name := range names {
		if watch, err := syscall.InotifyAddWatch(events, path, syscall.IN_ACCESS|syscall.IN_CLOSE_NOWRITE|syscall.IN_MODIFY|syscall.IN_ONESHOT); err == nil {
			watches[uint32(watch)] = name
		}
	}
	var watching sync.WaitGroup
	ended := make(chan struct{})
	watching.Go(func() {
		defer syscall.Close(events)
		for ticks, isLast := time.Tick(beat/10), false; !isLast; {
			select {
			case <-ticks:
			case <-ended:
				isLast = true
			}
			var event [syscall.SizeofInotifyEvent]byte // That of a file has no name.
			for n, _ := syscall.Read(events, event[:]); n == len(event); n, _ = syscall.Read(events, event[:]) {
				if binary.NativeEndian.Uint32(event[4:])&(syscall.IN_ACCESS|syscall.IN_CLOSE_NOWRITE) != 0 {
					read(watches[binary.NativeEndian.Uint32(event[:])])
				}
			}
		}
	})
	return func() {
		close(ended)
		watching.Wait()
	}
}

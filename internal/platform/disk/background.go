package disk

import "sync"

// Background replaces one file on a goroutine of its own, so that a disk which hangs holds up no caller.
// The zero value is ready. It is safe for concurrent use.
type Background struct {
	mu   sync.Mutex
	next func()
	// idle is closed when no write is left. It is nil while there is none.
	idle chan struct{}
}

// Do returns at once. The write takes the place of any that has yet to begin.
func (b *Background) Do(write func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next = write; b.idle == nil {
		b.idle = make(chan struct{})
		go func() {
			for write := b.take(); write != nil; write = b.take() {
				write()
			}
		}()
	}
}

func (b *Background) take() (write func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if write, b.next = b.next, nil; write == nil {
		close(b.idle)
		b.idle = nil
	}
	return write
}

// Wait returns once no write is left, or giveUp is closed. That may be nil.
func (b *Background) Wait(giveUp <-chan struct{}) {
	b.mu.Lock()
	idle := b.idle
	b.mu.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-giveUp:
		}
	}
}

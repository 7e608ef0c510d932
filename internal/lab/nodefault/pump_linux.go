package nodefault

import (
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// A goroutine for each direction costs a third system call for each packet, and a pass through Go's scheduler, where it
// waits behind the benchmark's thousands. So a few threads pass on all that no fault touches, and the system wakes those.

// coresPerPump leaves a small machine without any, as each holds one of Go's threads while it waits.
const coresPerPump = 8

type pump struct {
	epoll int
	// flows has each *flow that is waiting, by its source's descriptor.
	flows sync.Map
}

var (
	pumps = sync.OnceValue(func() (all []*pump) {
		for range runtime.GOMAXPROCS(0) / coresPerPump {
			if p, err := startPump(); err == nil { // The others do its work, or goroutines.
				all = append(all, p)
			}
		}
		return all
	})
	pumpTurn atomic.Uint32
)

func startPump() (*pump, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p := &pump{epoll: epoll}
	go p.run()
	return p, nil
}

func (p *pump) run() {
	events := make([]unix.EpollEvent, 64)
	for {
		ready, _ := unix.EpollWait(p.epoll, events, -1) // It fails only for a signal.
		for _, event := range events[:max(ready, 0)] {
			waiting, _ := p.flows.Load(event.Fd)
			f := waiting.(*flow)
			if rest, err := f.pass(); len(rest) > 0 || err != nil {
				_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, int(event.Fd), nil) // It is there.
				p.flows.Delete(event.Fd)
				f.rest = rest
				f.back <- err
			}
		}
	}
}

// flow is one direction of a connection, while a pump has it.
type flow struct {
	source, sink int
	buf, rest    []byte
	plain        func() bool
	back         chan error
}

// pass reads once, and returns what it could not write at once.
func (f *flow) pass() (rest []byte, _ error) {
	size, err := unix.Read(f.source, f.buf)
	switch {
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.EINTR):
		return nil, nil
	case err != nil:
		return nil, err
	case size == 0:
		return nil, io.EOF
	case !f.plain():
		return f.buf[:size], nil
	}
	written, _ := unix.Write(f.sink, f.buf[:size]) // Whoever writes the rest meets the error again.
	return f.buf[max(written, 0):size], nil
}

// pumpedEnd is a socket that Go's poller does not know, and so does not wake for.
type pumpedEnd struct {
	fd   int
	pump *pump
}

// pumped returns the ends of a connection, and what frees them once both directions have ended.
func pumped(a, b net.Conn) (_, _ end, free func()) {
	if all := pumps(); len(all) > 0 {
		return all[int(pumpTurn.Add(1))%len(all)].take(a, b)
	}
	return plainEnd{a}, plainEnd{b}, func() {}
}

func (p *pump) take(a, b net.Conn) (_, _ end, free func()) {
	first, second := duplicate(a), duplicate(b)
	free = func() {
		unix.Close(first)
		unix.Close(second)
	}
	if first < 0 || second < 0 {
		return plainEnd{a}, plainEnd{b}, free
	}
	a.Close()
	b.Close()
	return pumpedEnd{first, p}, pumpedEnd{second, p}, free
}

// duplicate returns -1 if it fails.
func duplicate(conn net.Conn) int {
	fd := -1
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(own uintptr) { fd, _ = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	}
	return fd
}

func (e pumpedEnd) next(buf []byte, sink end, plain func() bool) ([]byte, error) {
	f := &flow{source: e.fd, sink: sink.(pumpedEnd).fd, buf: buf, plain: plain, back: make(chan error, 1)}
	e.pump.flows.Store(int32(e.fd), f)
	if err := unix.EpollCtl(e.pump.epoll, unix.EPOLL_CTL_ADD, e.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(e.fd)}); err != nil {
		return nil, err
	}
	err := <-f.back
	return f.rest, err
}

func (e pumpedEnd) Write(data []byte) (written int, _ error) {
	for written < len(data) {
		size, err := unix.Write(e.fd, data[written:])
		if errors.Is(err, unix.EAGAIN) {
			_, err = unix.Poll([]unix.PollFd{{Fd: int32(e.fd), Events: unix.POLLOUT}}, -1)
		}
		if written += max(size, 0); err != nil && !errors.Is(err, unix.EINTR) {
			return written, err
		}
	}
	return written, nil
}

// Close keeps the descriptor, which the other direction may still be using.
func (e pumpedEnd) Close() error { return unix.Shutdown(e.fd, unix.SHUT_RDWR) }

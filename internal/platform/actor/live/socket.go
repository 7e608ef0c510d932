package live

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"time"
)

// socket lies under TLS. Go's TLS reads and writes one 16 KiB record at a time, so
// the socket gathers them into few system calls.
type socket struct {
	net.Conn
	in *bufio.Reader
	// later holds what the frames read so far have made ready.
	later chores
	// watched is when the read deadline was last moved.
	watched time.Time

	// TLS also writes from the reading goroutine, to send alerts.
	mu        sync.Mutex
	gathering bool
	out       []byte
}

func (s *socket) Read(p []byte) (int, error) {
	if s.in == nil {
		return s.Conn.Read(p)
	}
	if s.in.Buffered() == 0 {
		s.later.run()
	}
	if now := time.Now(); now.Sub(s.watched) > silence/16 {
		s.watched = now
		if err := s.SetReadDeadline(now.Add(silence)); err != nil {
			return 0, err
		}
	}
	return s.in.Read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.gathering {
		return s.Conn.Write(p)
	}
	s.out = append(s.out, p...)
	return len(p), nil
}

// flush sends all that has been gathered.
func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := s.Conn.Write(s.out)
	s.out = s.out[:0]
	return errors.Join(err, s.SetWriteDeadline(time.Time{}))
}

// offer sends as much of it as the kernel takes at once. Any error is left for flush to meet.
func (s *socket) offer() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	raw := rawOf(s.Conn)
	if raw == nil {
		return nil
	}
	return raw.Write(func(fd uintptr) bool {
		if n, err := writeSocket(fd, s.out); err == nil {
			s.out = s.out[:copy(s.out, s.out[n:])]
		}
		return true
	})
}

func (s *socket) pending() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.out) > 0
}

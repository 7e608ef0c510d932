package live

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/actor/wire"
	"github.com/reprise-grid/reprise/internal/pki"
)

const (
	// A link that has sent nothing for one to two heartbeats sends one. After silence,
	// its peer closes it, so that a black hole ends in a new dial and not in TCP's long backoff.
	heartbeat = 750 * time.Millisecond
	silence   = 3 * time.Second
	// writeTimeout ends a link whose peer sends but does not read.
	writeTimeout = 10 * time.Second
	// writeChunk is how much is encoded, and then encrypted, for one system call.
	writeChunk = 256 << 10
	readBuffer = 64 << 10
)

// socket lies under TLS. Go's TLS reads and writes one 16 KiB record at a time, so
// the socket gathers them into few system calls.
type socket struct {
	net.Conn
	in *bufio.Reader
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

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := s.Conn.Write(s.out)
	s.out = s.out[:0]
	return err
}

// link is one connection to a peer.
type link struct {
	peer     *peer
	identity pki.Identity
	socket   *socket
	tls      *tls.Conn
	dialled  bool
	began    time.Time
	wake     chan struct{}
	ctx      context.Context
	stop     context.CancelCauseFunc
}

// establish shakes hands, and starts the link's goroutines. It takes over conn.
func (n *Node) establish(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, dialled bool) error {
	l := &link{socket: &socket{Conn: conn}, dialled: dialled, wake: make(chan struct{}, 1)}
	l.ctx, l.stop = context.WithCancelCause(n.ctx)
	context.AfterFunc(l.ctx, func() { conn.Close() })
	l.tls = side(l.socket, config)
	if err := l.shakeHands(); err != nil {
		l.stop(err)
		return err
	}
	l.socket.in, l.socket.gathering = bufio.NewReaderSize(conn, readBuffer), true
	l.peer, l.began = n.peer(l.identity.Node), time.Now()
	if !l.peer.adopt(l) {
		// The peer may have written here before it saw the better link, so read until it closes.
		n.launch(func() { l.stop(l.read()) })
		return nil
	}
	n.launch(func() { l.stop(l.write()) })
	n.launch(func() {
		l.stop(l.read())
		l.peer.release(l)
		if cause := context.Cause(l.ctx); !errors.Is(cause, errReplaced) && !errors.Is(cause, io.EOF) {
			l.peer.trouble.log(n, "connection lost", "peer", l.peer.id.String(), "error", cause)
		}
	})
	return nil
}

func (l *link) shakeHands() (err error) {
	if err = l.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if err = l.tls.Handshake(); err != nil {
		return err
	}
	state := l.tls.ConnectionState()
	l.identity, err = pki.Peer(&state)
	return err
}

func (l *link) read() error {
	n, from := l.peer.node, l.identity.Node
	if from == n.id {
		return errors.New("another process has this node's certificate")
	}
	frames := wire.NewReader(l.tls, wire.MaxBody(n.id, from))
	for {
		f, err := frames.Next()
		if err != nil {
			return err
		}
		if f.Message == nil {
			continue
		}
		n.framesReceived.Add(1)
		n.bytesReceived.Add(uint64(wire.HeaderSize + f.Size))
		if allow := n.config.Allow; allow != nil {
			if err := allow(l.identity, f.To, f.Message); err != nil {
				l.peer.forbidden.log(n, "message refused", "peer", from.String(), "error", err)
				continue
			}
		}
		n.dispatch(f.To, mail{actor.Addr{Node: from, Port: f.From}, f.Message}, f.Size+mailOverhead)
	}
}

// write encodes on the link's own goroutine, so that actors only queue pointers.
func (l *link) write() error {
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	var batch []wire.Frame
	var buf []byte
	var err error
	for quiet := true; err == nil; {
		select {
		case <-l.ctx.Done():
			return nil
		case <-ticker.C:
			if quiet {
				err = l.transmit(wire.AppendHeartbeat(buf))
			}
			quiet = true
		case <-l.wake:
			batch, quiet = l.peer.take(l, batch), false
			buf, err = l.writeBatch(batch, buf)
			clear(batch)
			if batch = batch[:0]; cap(batch) > keptMail {
				batch = nil
			}
		}
	}
	return err
}

// writeBatch returns the buffer, empty, for the next batch.
func (l *link) writeBatch(batch []wire.Frame, buf []byte) (_ []byte, err error) {
	n := l.peer.node
	n.framesSent.Add(uint64(len(batch)))
	for i, f := range batch {
		if buf, err = f.Append(buf); err != nil {
			n.log.Error("message not sent", "to", l.peer.id.String(), "error", err)
		}
		if len(buf) >= writeChunk || i == len(batch)-1 {
			n.bytesSent.Add(uint64(len(buf)))
			if err := l.transmit(buf); err != nil {
				return nil, err
			}
			buf = buf[:0]
		}
	}
	if cap(buf) > 8*writeChunk {
		buf = nil
	}
	return buf, nil
}

func (l *link) transmit(data []byte) error {
	for chunk := range slices.Chunk(data, 2*writeChunk) {
		if _, err := l.tls.Write(chunk); err != nil {
			return err
		}
		if err := l.socket.flush(); err != nil {
			return err
		}
	}
	return nil
}

package live

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/wire"
	"github.com/reprise-grid/reprise/internal/platform/pki"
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
	// Encoding a frame of more than largeFrame bytes may outlast a heartbeat.
	largeFrame = 1 << 20
	// refusedFor is how long a link lingers unread after its introductions, so that the peer reads its own and does not dial at once.
	refusedFor = time.Second
)

var errDistrusted = errors.New("the peer's certificate has been revoked, or its authority replaced")

// link is one connection to a peer.
type link struct {
	peer     *peer
	identity pki.Identity
	state    tls.ConnectionState
	socket   *socket
	tls      *tls.Conn
	dialled  bool
	standsBy bool // this node does
	began    time.Time
	wake     chan struct{}
	ctx      context.Context
	stop     context.CancelCauseFunc
	// spoke says that a frame was sent since the last tick of the heartbeat.
	spoke atomic.Bool
	loss  lossMeter

	// claimed, under the peer's lock, says that some goroutine is writing. The rest belongs to it.
	claimed bool
	spare   []wire.Frame
	buf     []byte
	// introduced is the latest introduction that was sent.
	introduced proto.Message
}

// establish shakes hands, and starts the link's goroutines. It takes over conn.
func (n *Node) establish(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, dialled bool) error {
	l := &link{socket: &socket{Conn: conn}, dialled: dialled, standsBy: n.config.Standby, wake: make(chan struct{}, 1)}
	l.ctx, l.stop = context.WithCancelCause(n.ctx)
	context.AfterFunc(l.ctx, func() { conn.Close() })
	l.tls = side(l.socket, config)
	if err := l.shakeHands(); err != nil {
		l.stop(err)
		return err
	}
	l.socket.in, l.socket.gathering = bufio.NewReaderSize(readerOf(conn), readBuffer), true
	l.peer, l.began = n.peer(l.identity.Node), time.Now()
	err := l.checkProtocol()
	if l.isStandbys() {
		l.peer, err = n.seat(l.identity.Node)
	}
	if err != nil {
		l.stop(err)
		return err
	}
	if err := l.introduce(l.socket.flush); err != nil {
		l.stop(err)
		return err
	}
	n.launch(func() { l.stop(l.watchTrust()) })
	if !l.peer.adopt(l) {
		// The peer may have written here before it saw the better link, so read until it closes.
		n.launch(func() { l.stop(l.read()) })
		return nil
	}
	n.launch(func() { l.stop(l.write()) })
	n.launch(func() {
		l.stop(l.read())
		if l.peer.release(l) && !l.isStandbys() {
			n.tellClosed(l.peer.id)
		}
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
		// Neither side's error for this has a type of its own.
		if refused := strings.Contains(err.Error(), "application protocol"); refused && l.standsBy {
			return fmt.Errorf("the peer runs an earlier release, which knows no standbys; upgrade it, and run `reprise cluster finalize`: %w", err)
		} else if refused {
			return fmt.Errorf("the peer does not speak %s; upgrade the older of the two nodes: %w", pki.MeshProtocol, err)
		}
		return err
	}
	// Only a write that has to wait sets a deadline, so this one would end a healthy link.
	if err = l.socket.SetWriteDeadline(time.Time{}); err != nil {
		return err
	}
	l.state = l.tls.ConnectionState()
	l.identity, err = pki.Peer(&l.state)
	return err
}

// introduce sends the node's introduction, unless the peer has it.
func (l *link) introduce(flush func() error) error {
	introducer := l.peer.node.config.Introducer
	if introducer == nil || introducer.Introduction() == l.introduced {
		return nil
	}
	l.introduced = introducer.Introduction()
	frame, err := wire.NewFrame(0, 0, l.introduced).Append(nil)
	if err != nil {
		return err
	}
	return l.transmit(frame, flush)
}

// watchTrust returns once the peer's certificate is refused. It runs apart, since a link may be only read, or written without a pause.
func (l *link) watchTrust() error {
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	for l.peer.node.config.TLS.Trusts(&l.state) {
		select {
		case <-l.ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
	return errDistrusted
}

// meet passes on what may be an introduction.
func (l *link) meet(f wire.Frame) error {
	n := l.peer.node
	if f.To != 0 || n.config.Introducer == nil {
		return nil
	}
	err := n.config.Introducer.Meet(l.identity.Node, f.Message)
	if err != nil {
		select {
		case <-l.ctx.Done():
		case <-time.After(refusedFor):
		}
	}
	return err
}

func (l *link) admit(f wire.Frame, introduction proto.Message) (err error) {
	config := &l.peer.node.config
	if config.Introducer != nil {
		err = config.Introducer.Admit(l.identity.Node, introduction, f.Message)
	}
	if err == nil && config.Allow != nil {
		err = config.Allow(l.identity, f.To, f.Message)
	}
	if err == nil && config.AllowPrevious != nil && l.state.NegotiatedProtocol != pki.MeshProtocol {
		if semantics, isPrevious := pki.PreviousSemantics[l.state.NegotiatedProtocol]; isPrevious {
			err = config.AllowPrevious(l.identity.Node, semantics, f.Message)
		}
	}
	return err
}

func (l *link) read() error {
	n, from := l.peer.node, l.peer.id
	if from == n.id {
		return errors.New("another process has this node's certificate")
	}
	defer l.socket.later.run()
	frames := wire.NewReader(l.tls, wire.MaxBody(n.id, from))
	var introduction proto.Message
	for {
		f, err := frames.Next()
		if err != nil {
			return err
		}
		if f.Message == nil {
			continue
		}
		if err := l.meet(f); err != nil {
			return err
		}
		if f.To == 0 {
			introduction = f.Message
			continue // No actor is there.
		}
		if l.isStandbys() && !standbyReaches(f.To) {
			continue
		}
		n.framesReceived.Add(1)
		n.bytesReceived.Add(uint64(wire.HeaderSize + f.Size))
		if err := l.admit(f, introduction); err != nil {
			l.peer.forbidden.log(n, "message refused", "peer", from.String(), "error", err)
			continue
		}
		n.dispatch(f.To, mail{actor.Addr{Node: from, Port: f.From}, f.Message}, f.Size+mailOverhead, &l.socket.later)
	}
}

// write sends what senders have not sent themselves, and may wait for the socket.
func (l *link) write() error {
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	for {
		select {
		case <-l.ctx.Done():
			return nil
		case <-ticker.C:
			if !l.spoke.Swap(false) {
				l.peer.enqueue(wire.Frame{}, nil, 0)
			}
		case <-l.wake:
			for done := false; !done; done = l.peer.finish(l) {
				if err := l.writeQueue(l.socket.flush); err != nil {
					return err
				}
			}
		}
	}
}

// writeQueue encodes the waiting frames, and has flush send them piece by piece. The caller has the claim.
func (l *link) writeQueue(flush func() error) (err error) {
	n := l.peer.node
	batch, buf := l.peer.take(l, l.spare), l.buf[:0]
	if err := l.introduce(flush); err != nil {
		return err
	}
	for i, f := range batch {
		if f.Message == nil {
			buf = wire.AppendHeartbeat(buf)
		} else if buf, err = l.encode(f, buf); err != nil {
			n.log.Error("message not sent", "to", l.peer.id.String(), "error", err)
		} else {
			l.spoke.Store(true)
			n.framesSent.Add(1)
			n.bytesSent.Add(uint64(wire.HeaderSize + f.Size))
		}
		if len(buf) >= writeChunk || i == len(batch)-1 {
			if err := l.transmit(buf, flush); err != nil {
				return err
			}
			buf = buf[:0]
		}
	}
	clear(batch)
	if l.spare, l.buf = batch[:0], buf; cap(batch) > keptMail || cap(buf) > 8*writeChunk {
		l.spare, l.buf = nil, nil
	}
	if len(batch) == 0 {
		return flush()
	}
	return nil
}

// encode appends a frame to buf. While it works on a large one, another goroutine sends the
// heartbeats. All that has been transmitted is whole frames, so they split none.
func (l *link) encode(f wire.Frame, buf []byte) ([]byte, error) {
	if f.Size <= largeFrame {
		return f.Append(buf)
	}
	encoded := make(chan struct{})
	var beating sync.WaitGroup
	defer beating.Wait()
	defer close(encoded)
	beating.Go(func() {
		for {
			if err := l.transmit(wire.AppendHeartbeat(nil), l.socket.flush); err != nil {
				l.stop(err)
				return
			}
			select {
			case <-encoded:
				return
			case <-time.After(heartbeat):
			}
		}
	})
	return f.Append(withRoom(buf, wire.HeaderSize+f.Size))
}

// withRoom grows buf, and has the kernel supply its pages a few at a time. One copy into fresh
// memory cannot be preempted, so a collection that began meanwhile would stop every link until it ended.
func withRoom(buf []byte, size int) []byte {
	if cap(buf)-len(buf) >= size {
		return buf
	}
	grown := append(make([]byte, 0, len(buf)+size), buf...)
	for pages := range slices.Chunk(grown[len(buf):cap(grown)], writeChunk) {
		clear(pages)
	}
	return grown
}

func (l *link) transmit(data []byte, flush func() error) error {
	for chunk := range slices.Chunk(data, 2*writeChunk) {
		if _, err := l.tls.Write(chunk); err != nil {
			return err
		}
		l.peer.node.packetsSent.Add(1)
		if err := flush(); err != nil {
			return err
		}
	}
	return nil
}

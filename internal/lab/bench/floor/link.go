package floor

import (
	"context"
	"encoding/gob"
	"net"
)

// Dial connects to the station at an address.
type Dial func(ctx context.Context, address string) (net.Conn, error)

type kind uint8

const (
	// A driver begins with hello, which is answered by ready.
	hello kind = iota
	ready
	// An input goes to the leader of the first lane of its paths.
	input
	// A leader sends each entry as save to its followers and as feed to three workers, which answer saved and vouch.
	save
	saved
	feed
	vouch
	// A reply says that some paths have ended.
	reply
)

// frame is all that stations and drivers send.
type frame struct {
	Kind kind
	// ID is that of an entry in save, feed and their answers, and otherwise of a chain.
	ID uint64
	// Paths has, for each branch of the chain, the lanes that it has yet to visit.
	Paths [][]int
	// Gateway is the station through which a client's chain comes and goes. An agent's has none.
	Gateway string
	Payload []byte
	// SendsBytes is the size of each message that an input leads to, or in a feed, of all that its vouch must bring.
	SendsBytes int
	Session    *session
	// Failure says why a station is not ready.
	Failure string
}

// session is what a station must know.
type session struct {
	Self   string
	Layout Layout
	// Routes has the address to dial for each station that this one sends to.
	Routes map[string]string
}

// queuedFrames wait for a slow peer. Further ones are dropped.
const queuedFrames = 4096

// link is a connection on which sending never blocks.
type link struct {
	conn  net.Conn
	queue chan frame
	ended chan struct{}
}

func newLink(conn net.Conn) *link {
	return &link{conn, make(chan frame, queuedFrames), make(chan struct{})}
}

// serve passes on what comes, until the connection or the context ends.
func (l *link) serve(ctx context.Context, take func(*link, frame)) {
	defer close(l.ended)
	defer l.conn.Close()
	defer context.AfterFunc(ctx, func() { l.conn.Close() })()
	go func() {
		for encoder := gob.NewEncoder(l.conn); ; {
			select {
			case f := <-l.queue:
				if encoder.Encode(&f) != nil {
					l.conn.Close()
				}
			case <-l.ended:
				return
			}
		}
	}()
	for decoder := gob.NewDecoder(l.conn); ; {
		var f frame
		if decoder.Decode(&f) != nil {
			return
		}
		take(l, f)
	}
}

func (l *link) send(f frame) {
	select {
	case l.queue <- f:
	default:
	}
}

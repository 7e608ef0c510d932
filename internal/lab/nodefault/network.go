package nodefault

import (
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// DefaultSlowBy is added to all that a slow node sends.
	DefaultSlowBy = 200 * time.Millisecond
	// These let so much be on the way that a delay does not cap the rate.
	chunkBytes     = 64 << 10
	chunksInFlight = 16384
	// Outside stands for the clients, which dial API ports.
	Outside model.NodeID = 0
)

// network is a TCP proxy on loopback for each node that dials and each address
// that it dials. Only journal nodes listen, so that is all the traffic there is.
type network struct {
	mu      sync.Mutex
	changed sync.Cond
	// oneWay is added to all traffic, and slowBy to what the slow nodes send.
	oneWay, slowBy time.Duration
	// slow and isolated are groups of nodes, which still reach each other as before.
	slow, isolated []model.NodeID
	// cut, if set, says whether what one node sends to another is held up.
	cut       func(from, to model.NodeID) bool
	closed    bool
	listeners map[link]net.Listener
}

type link struct {
	from, to model.NodeID
	address  string
}

func newNetwork() *network {
	n := &network{slowBy: DefaultSlowBy, listeners: map[link]net.Listener{}}
	n.changed.L = &n.mu
	return n
}

// route returns the address that from should dial to reach to, which listens at address.
func (n *network) route(from, to model.NodeID, address string) (string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := link{from, to, address}
	if n.listeners[l] == nil {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		n.listeners[l] = listener
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go n.connect(l, conn)
			}
		}()
	}
	return n.listeners[l].Addr().String(), nil
}

// slowDown delays all that some nodes send to the others, until the returned function is called.
func (n *network) slowDown(nodes ...model.NodeID) (heal func()) { return n.set(&n.slow, nodes) }

// isolate holds up all between some nodes and the others, as if the packets were
// lost, until the returned function is called.
func (n *network) isolate(nodes ...model.NodeID) (heal func()) { return n.set(&n.isolated, nodes) }

func (n *network) set(condition *[]model.NodeID, nodes []model.NodeID) func() {
	n.mu.Lock()
	defer n.mu.Unlock()
	*condition = nodes
	n.changed.Broadcast()
	return func() { n.set(condition, nil) }
}

// close stops listening. Connections end when either side closes them.
func (n *network) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	n.changed.Broadcast()
	for _, listener := range n.listeners {
		listener.Close()
	}
}

func (n *network) broken(from, to model.NodeID) bool {
	return slices.Contains(n.isolated, from) != slices.Contains(n.isolated, to) ||
		n.cut != nil && n.cut(from, to)
}

// sever breaks the links that pass a test, until the returned function is called.
func (n *network) sever(cut func(a, b model.NodeID) bool) (mend func()) {
	return n.holdUp(func(from, to model.NodeID) bool { return cut(from, to) || cut(to, from) })
}

// holdUp does so in one direction.
func (n *network) holdUp(cut func(from, to model.NodeID) bool) (mend func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = cut
	n.changed.Broadcast()
	return func() { n.holdUp(nil) }
}

// admit waits until a link is whole, and returns the delay of what a node sends on it.
func (n *network) admit(from, to model.NodeID) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	for !n.closed && n.broken(from, to) {
		n.changed.Wait()
	}
	return n.delay(from, to)
}

func (n *network) delay(from, to model.NodeID) time.Duration {
	if slices.Contains(n.slow, from) && !slices.Contains(n.slow, to) {
		return n.oneWay + n.slowBy
	}
	return n.oneWay
}

// untouched reports whether what a node sends on a link may pass at once.
func (n *network) untouched(from, to model.NodeID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.broken(from, to) && n.delay(from, to) == 0
}

func (n *network) distant() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.oneWay > 0
}

func (n *network) setDelays(roundTrip, slowBy time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.oneWay, n.slowBy = roundTrip/2, slowBy
}

func (n *network) connect(l link, dialer net.Conn) {
	n.admit(l.from, l.to)
	listener, err := net.Dial("tcp", l.address)
	if err != nil {
		dialer.Close()
		return
	}
	var near, far end = plainEnd{dialer}, plainEnd{listener}
	if !n.distant() {
		var free func()
		near, far, free = pumped(dialer, listener)
		defer free()
	}
	var other sync.WaitGroup
	other.Go(func() { n.pipe(l.from, l.to, near, far) })
	n.pipe(l.to, l.from, far, near)
	other.Wait()
}

// end is one side of a connection.
type end interface {
	io.WriteCloser
	// next returns the next bytes, in buf. Before those, it may write any to the sink itself, if plain holds once it has read them.
	next(buf []byte, sink end, plain func() bool) ([]byte, error)
}

type plainEnd struct{ net.Conn }

func (e plainEnd) next(buf []byte, _ end, _ func() bool) ([]byte, error) {
	size, err := e.Read(buf)
	return buf[:size], err
}

// pipe copies one direction. Undelayed bytes are written at once, so that a healthy link costs little.
func (n *network) pipe(from, to model.NodeID, source, sink end) {
	defer sink.Close()
	var late *delayLine
	buf := make([]byte, chunkBytes)
	plain := func() bool { return late == nil && n.untouched(from, to) }
	for {
		data, err := source.next(buf, sink, plain)
		delay := n.admit(from, to)
		if late != nil && (delay == 0 || err != nil) {
			late.drain()
			late = nil
		}
		if err != nil {
			return
		}
		if delay == 0 {
			if _, err := sink.Write(data); err != nil {
				return
			}
			continue
		}
		if late == nil {
			late = newDelayLine(sink)
		}
		late.chunks <- chunk{slices.Clone(data), time.Now().Add(delay)}
	}
}

type chunk struct {
	data []byte
	due  time.Time
}

// delayLine writes each chunk when it is due.
type delayLine struct {
	chunks chan chunk
	writer sync.WaitGroup
}

func newDelayLine(sink end) *delayLine {
	d := &delayLine{chunks: make(chan chunk, chunksInFlight)}
	d.writer.Go(func() {
		for c := range d.chunks {
			time.Sleep(time.Until(c.due))
			if _, err := sink.Write(c.data); err != nil {
				sink.Close() // which ends the other direction, and so this one
			}
		}
	})
	return d
}

func (d *delayLine) drain() {
	close(d.chunks)
	d.writer.Wait()
}

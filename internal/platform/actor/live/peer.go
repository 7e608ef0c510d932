package live

import (
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/wire"
	"github.com/reprise-grid/reprise/internal/platform/backoff"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	// queueBytes bounds what waits for one peer. One message may pass it, however large.
	queueBytes = 64 << 20
	// writeNowBytes is the most that a sender encodes and encrypts itself.
	writeNowBytes = 64 << 10
	// connectTimeout is short, since the kernel's own retries slow down during a partition.
	connectTimeout   = time.Second
	handshakeTimeout = 10 * time.Second
	// maxHandshakes bounds the memory that callers can hold before they prove who they are.
	maxHandshakes = 1024
	// dialledTogether is how close two connections must be to count as dialled at once.
	dialledTogether = time.Second
)

var dialWaits = backoff.Waits[time.Duration]{First: 10 * time.Millisecond, Most: 200 * time.Millisecond}

// peer is the way to one other node, across connections.
type peer struct {
	node    *Node
	id      model.NodeID
	address atomic.Pointer[string]

	trouble, forbidden warning

	mu       sync.Mutex
	queue    []wire.Frame
	bytes    int
	link     *link
	dialling bool
	// due is the uptime by which the queue must leave, or 0 if none is set. hurried says that it must leave now.
	due     time.Duration
	hurried bool

	// listed belongs to the node's unhurried.
	listed bool
}

func (n *Node) peer(id model.NodeID) *peer {
	p, ok := n.peers.Load(id)
	if !ok {
		p, _ = n.peers.LoadOrStore(id, &peer{node: n, id: id})
	}
	return p.(*peer)
}

func (p *peer) enqueue(f wire.Frame, later *chores, due time.Duration) bool {
	p.mu.Lock()
	if p.bytes >= queueBytes || p.link == nil && p.address.Load() == nil {
		p.mu.Unlock()
		return false
	}
	p.queue, p.bytes = append(p.queue, f), p.bytes+f.Size+mailOverhead
	idle := p.link == nil || !p.link.claimed
	sooner := due != 0 && (p.due == 0 || due < p.due)
	if p.hurried = p.hurried || due == 0; sooner {
		p.due = due
	}
	p.mu.Unlock()
	if sooner {
		p.node.unhurried.add(p, due)
	} else if due == 0 && idle {
		later.addPeer(p)
	}
	return true
}

// dueAt returns when the queue must leave, and marks it as hurried if that has come.
func (p *peer) dueAt(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hurried = p.hurried || p.due != 0 && p.due <= now
	return p.due
}

func (p *peer) rouse() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kick()
}

// writeNow sends a short queue from the calling goroutine, as far as the socket
// takes it without waiting. All else is left to the link's writer.
func (p *peer) writeNow() {
	p.mu.Lock()
	l := p.link
	if l == nil || l.claimed || len(p.queue) == 0 || p.bytes > writeNowBytes {
		p.kick()
		p.mu.Unlock()
		return
	}
	l.claimed = true
	p.mu.Unlock()
	if err := l.writeQueue(l.socket.offer); err != nil {
		l.stop(err)
	} else if l.socket.pending() || !p.finish(l) {
		l.wake <- struct{}{}
	}
}

// finish gives up the claim on a link and returns true, unless more frames are in a hurry.
func (p *peer) finish(l *link) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.claimed = p.link == l && p.hurried
	return !l.claimed
}

// kick gets the queue moving. The caller holds the lock.
func (p *peer) kick() {
	switch {
	case len(p.queue) == 0:
	case p.link != nil:
		if !p.link.claimed {
			p.link.claimed = true
			p.link.wake <- struct{}{}
		}
	case p.address.Load() == nil:
		p.discard()
	case !p.dialling:
		p.dialling = p.node.launch(p.dial)
	}
}

// discard empties the queue, since senders retry with fresher messages. The caller holds the lock.
func (p *peer) discard() {
	p.node.dropped.Add(uint64(len(p.queue)))
	p.queue, p.bytes, p.due, p.hurried = nil, 0, 0, false
}

// take swaps the queue for an empty slice, if the link is still the one in use.
func (p *peer) take(l *link, spare []wire.Frame) []wire.Frame {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.link != l {
		return spare
	}
	batch := p.queue
	p.queue, p.bytes, p.due, p.hurried = spare, 0, 0, false
	return batch
}

// dial connects for as long as messages wait and there is no link.
func (p *peer) dial() {
	for wait := dialWaits.First; p.needsLink(); wait = dialWaits.After(wait) {
		if err := p.connect(); err != nil {
			p.mu.Lock()
			if p.link == nil {
				p.discard()
			}
			p.mu.Unlock()
			p.trouble.log(p.node, "cannot reach peer", "peer", p.id.String(), "error", err)
		}
		select {
		case <-time.After(wait/2 + rand.N(wait/2)):
		case <-p.node.ctx.Done():
			return
		}
	}
}

func (p *peer) needsLink() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dialling = p.link == nil && len(p.queue) > 0
	return p.dialling
}

func (p *peer) connect() error {
	n := p.node
	conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(n.ctx, "tcp", *p.address.Load())
	if err != nil {
		return err
	}
	config := n.config.TLS.MeshClient(p.id)
	if n.config.Standby {
		config.NextProtos = []string{pki.StandbyProtocol}
	}
	return n.establish(conn, tls.Client, config, true)
}

// adopt makes a link the one in use, and reports false if the present one is better.
// A new link usually means that the old is dead; but when both nodes dial at once,
// both must keep the same one, which is that of the lower id.
func (p *peer) adopt(l *link) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if old := p.link; old != nil {
		preferred := p.node.id < p.id
		if old.dialled == preferred && l.dialled != preferred && time.Since(old.began) < dialledTogether {
			return false
		}
		old.stop(errReplaced)
	}
	p.link = l
	p.trouble.end()
	p.kick()
	return true
}

var errReplaced = errors.New("replaced by a newer connection")

// release reports whether the link was the one in use.
func (p *peer) release(l *link) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.link != l {
		return false
	}
	p.link = nil
	p.kick()
	return true
}

func (n *Node) tellClosed(peer model.NodeID) {
	n.ports.Range(func(port, r any) bool {
		if _, isLane := port.(actor.Port).Lane(); isLane {
			r.(receiver).deliver(mail{actor.Addr{Node: peer}, actor.Closed{}}, 0, nil)
		}
		return true
	})
}

func (n *Node) accept() {
	config, slots := n.config.TLS.MeshServer(), make(chan struct{}, maxHandshakes)
	for {
		conn, err := n.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			n.stop(err)
			return
		} else if err != nil {
			n.refusals.log(n, "cannot accept mesh connections", "error", err)
			time.Sleep(dialWaits.Most)
			continue
		}
		slots <- struct{}{}
		if !n.launch(func() {
			defer func() { <-slots }()
			if err := n.establish(conn, tls.Server, config, false); err != nil {
				n.refusals.log(n, "mesh connection refused", "from", conn.RemoteAddr().String(), "error", err)
			}
		}) {
			conn.Close()
			return
		}
	}
}

// warning is a log line that a retrying peer could otherwise repeat without end.
// While the trouble lasts, its pauses double from half a minute to about an hour.
type warning struct {
	mu              sync.Mutex
	loggedAt, pause time.Duration
}

var warningPauses = backoff.Waits[time.Duration]{First: 30 * time.Second, Most: 64 * time.Minute}

func (w *warning) log(n *Node, text string, args ...any) {
	if n.ctx.Err() == nil && w.due(time.Since(n.began)) {
		n.log.Warn(text, args...)
	}
}

func (w *warning) due(now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch since := now - w.loggedAt; {
	case since < w.pause:
		return false
	case w.pause > 0 && since < w.pause+warningPauses.First:
		w.pause = warningPauses.After(w.pause)
	default:
		w.pause = warningPauses.First
	}
	w.loggedAt = now
	return true
}

// end has the next trouble count as a new one.
func (w *warning) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pause = min(w.pause, warningPauses.First)
}

package replay

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// connectWithin bounds finding a route, dialling and the handshake. Crossings go through the replay meanwhile.
const connectWithin = 3 * time.Second

// peerName is a machine's name in the certificates of one stretch, whose authority signs nothing else.
func peerName(machine int) model.NodeID { return model.NodeOf(model.Journal, machine+1) }

// issuePasses returns credentials for each of that many machines.
func issuePasses(machines int) (passes []*journalpb.ReplayPass, _ error) {
	authority, err := pki.NewAuthority()
	for i := 0; i < machines && err == nil; i++ {
		var pair pki.Pair
		pair, err = authority.IssueNode(pki.Identity{Node: peerName(i)})
		passes = append(passes, &journalpb.ReplayPass{Authority: authority.Cert, Cert: pair.Cert, Key: pair.Key})
	}
	return passes, err
}

// peers are a machine's own connections to the others of its stretch, one each way.
type peers struct {
	scheduler   *scheduler
	credentials *pki.Credentials
	deliver     func(crossings []byte)
	fail        func(error)

	mutex sync.Mutex
	// lines has nil for a machine that has not been reached.
	lines []*line
	// sent and received count bytes, by machine. reported says that the replay knows them.
	sent, received []uint64
	reported       bool
}

// line gathers crossings while its connection is busy.
type line struct {
	unsent []byte
	filled chan struct{}
}

func newPeers(s *scheduler, machines int, deliver func([]byte), fail func(error)) *peers {
	return &peers{
		scheduler: s, deliver: deliver, fail: fail, reported: true,
		lines: make([]*line, machines), sent: make([]uint64, machines), received: make([]uint64, machines),
	}
}

// listen takes crossings at the address from which this machine would reach a landmark, and returns it.
// It returns none if there is no such address, or the machine may not listen.
func (p *peers) listen(pass *journalpb.ReplayPass, landmarks []string) (address string, err error) {
	if p.credentials, err = pki.LoadCredentials(pass.Authority, pki.Pair{Cert: pass.Cert, Key: pass.Key}); err != nil {
		return "", fmt.Errorf("load the credentials for the replay's other machines; are their clocks right? %w", err)
	}
	s := p.scheduler
	ctx, cancel := context.WithTimeout(s.ctx, connectWithin)
	defer cancel()
	for _, landmark := range landmarks {
		route, err := new(net.Dialer).DialContext(ctx, "udp", landmark) // which sends nothing
		if err != nil {
			continue
		}
		host, _, _ := net.SplitHostPort(route.LocalAddr().String())
		route.Close()
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			break
		}
		context.AfterFunc(s.ctx, func() { listener.Close() })
		s.running.Go(func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				s.running.Go(func() { p.hear(tls.Server(conn, p.credentials.MeshServer())) })
			}
		})
		return listener.Addr().String(), nil
	}
	return "", nil
}

// hear delivers what comes over a connection. It first sends a byte, so that the other end knows that it is admitted.
func (p *peers) hear(conn *tls.Conn) {
	defer conn.Close()
	defer context.AfterFunc(p.scheduler.ctx, func() { conn.NetConn().Close() })()
	ctx, cancel := context.WithTimeout(p.scheduler.ctx, connectWithin)
	defer cancel()
	if conn.HandshakeContext(ctx) != nil {
		return
	}
	peer, err := pki.Peer(new(conn.ConnectionState()))
	from := -1
	for i := range p.received {
		if peerName(i) == peer.Node {
			from = i
		}
	}
	if err != nil || from < 0 {
		return
	}
	// The sender reports a connection that breaks.
	_, err = conn.Write([]byte{0})
	for reader := bufio.NewReaderSize(conn, pipeBuffer); err == nil; {
		order := new(journalpb.ReplayOrder)
		if err = readMessage(reader, order); err == nil {
			p.mutex.Lock()
			p.scheduler.begin(1)
			p.received[from], p.reported = p.received[from]+uint64(len(order.Crossings)), false
			p.mutex.Unlock()
			p.deliver(order.Crossings)
			p.scheduler.settle(1)
		}
	}
}

// dial connects to the machines that have an address. One that cannot be reached keeps getting its crossings through the replay.
func (p *peers) dial(addresses []string) {
	for to, address := range addresses {
		if address == "" || peerName(to) == p.credentials.Node {
			continue
		}
		p.scheduler.running.Go(func() {
			dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: connectWithin}, Config: p.credentials.MeshClient(peerName(to))}
			conn, err := dialer.DialContext(p.scheduler.ctx, "tcp", address)
			if err != nil {
				return
			}
			defer conn.Close()
			defer context.AfterFunc(p.scheduler.ctx, func() { conn.Close() })()
			if _, err := conn.Read([]byte{0}); err == nil {
				p.fail(fmt.Errorf("the connection to the replay's machine at %s broke, so run the replay again: %w", address, p.speak(to, conn)))
			}
		})
	}
}

// speak sends a machine its crossings until that fails.
func (p *peers) speak(to int, conn net.Conn) error {
	l, closed := &line{filled: make(chan struct{}, 1)}, make(chan error, 1)
	p.mutex.Lock()
	p.lines[to] = l
	p.mutex.Unlock()
	p.scheduler.running.Go(func() {
		_, err := conn.Read([]byte{0})
		closed <- err
	})
	var spare []byte
	for writer := bufio.NewWriterSize(conn, pipeBuffer); ; {
		select {
		case <-l.filled:
		case err := <-closed:
			return err
		}
		p.mutex.Lock()
		spare, l.unsent = l.unsent, spare[:0]
		p.mutex.Unlock()
		if len(spare) == 0 {
			continue
		}
		_, err := protodelim.MarshalTo(writer, &journalpb.ReplayOrder{Crossings: spare})
		if err = errors.Join(err, writer.Flush()); err != nil {
			return err
		}
	}
}

// send reports whether crossings are on their way to a machine.
func (p *peers) send(to int, crossings []byte) bool {
	p.mutex.Lock()
	l := p.lines[to]
	if l != nil {
		l.unsent, p.sent[to], p.reported = append(l.unsent, crossings...), p.sent[to]+uint64(len(crossings)), false
	}
	p.mutex.Unlock()
	if l != nil {
		signal(l.filled)
	}
	return l != nil
}

// atRest reports whether the whole machine is, and if so adds its counts to a result.
func (p *peers) atRest(result *journalpb.ReplayResult) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.scheduler.underWay.Load() > 0 {
		return false
	}
	if !p.reported {
		result.Sent, result.Received, p.reported = slices.Clone(p.sent), slices.Clone(p.received), true
	}
	return true
}

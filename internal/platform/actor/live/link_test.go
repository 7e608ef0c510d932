package live

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// deadlines is a connection that remembers its write deadline.
type deadlines struct {
	net.Conn
	write time.Time
}

func (d *deadlines) SetDeadline(t time.Time) error {
	d.write = t
	return d.Conn.SetDeadline(t)
}

func (d *deadlines) SetWriteDeadline(t time.Time) error {
	d.write = t
	return d.Conn.SetWriteDeadline(t)
}

// shake dials a journal node as a worker that speaks one protocol.
func shake(t *testing.T, speaks string) (*deadlines, error) {
	conn := &deadlines{Conn: must(net.Dial("tcp", address(start(t, authority, journal1))))}
	t.Cleanup(func() { conn.Close() })
	config := must(authority.Credentials(pki.Identity{Node: worker1})).MeshClient(journal1)
	config.NextProtos = []string{speaks}
	l := &link{socket: &socket{Conn: conn}}
	l.tls = tls.Client(l.socket, config)
	return conn, l.shakeHands()
}

// Short writes set no deadline of their own, so one left over would end every quiet link.
func TestTheHandshakeLeavesNoWriteDeadline(t *testing.T) {
	if conn, err := shake(t, pki.MeshProtocol); err != nil || !conn.write.IsZero() {
		t.Fatalf("writes will fail from %v on; the handshake's error is %v", conn.write, err)
	}
}

func TestAnotherMeshProtocolIsRefused(t *testing.T) {
	if _, err := shake(t, "reprise-mesh/99"); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Fatalf("the handshake's error is %v", err)
	}
}

func TestAnEarlierReleaseIsRefusedAndNamed(t *testing.T) {
	node := start(t, authority, journal1)
	config := must(authority.Credentials(pki.Identity{Node: worker1})).MeshClient(journal1)
	config.NextProtos = []string{"reprise-mesh/1"}
	conn, err := tls.Dial("tcp", address(node), config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if n, err := conn.Read(make([]byte, 1)); n > 0 || err == nil {
		t.Fatal("the node talks to an earlier release")
	}
	if named := node.Outdated(); len(named) != 1 || named[0] != worker1 {
		t.Fatalf("the node names %v", named)
	}
}

package nodefault

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func connected(t *testing.T) (dialer, accepted net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialer, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		accepted, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		dialer.Close()
		accepted.Close()
	})
	return dialer, accepted
}

// pumpedLink returns the ends of a link that a pump carries, however few cores there are.
func pumpedLink(t *testing.T) (sender net.Conn, source, sink end, receiver net.Conn) {
	t.Helper()
	p, err := startPump()
	if err != nil {
		t.Fatal(err)
	}
	sender, near := connected(t)
	far, receiver := connected(t)
	source, sink, free := p.take(near, far)
	t.Cleanup(free)
	return sender, source, sink, receiver
}

func TestAPumpPassesBytesOnItselfOnlyWhileNoFaultTouchesThem(t *testing.T) {
	sender, source, sink, receiver := pumpedLink(t)
	plain, kept := make(chan bool, 2), make(chan string)
	plain <- true
	plain <- false
	go func() {
		data, _ := source.next(make([]byte, 8), sink, func() bool { return <-plain })
		kept <- string(data)
	}()
	got := make([]byte, 1)
	_, _ = sender.Write([]byte("a"))
	if _, err := receiver.Read(got); err != nil || got[0] != 'a' {
		t.Errorf("%q has passed: %v", got, err)
	}
	_, _ = sender.Write([]byte("b"))
	if data := <-kept; data != "b" {
		t.Errorf("%q was kept back", data)
	}
}

func TestAPumpedLinkKeepsItsOrderThroughFaultsAndFullSocketsToItsEnd(t *testing.T) {
	from, to := model.NodeOf(model.Worker, 1), model.NodeOf(model.Journal, 1)
	sender, source, sink, receiver := pumpedLink(t)
	n, sent := newNetwork(), make([]byte, 32<<20)
	n.setDelays(0, time.Millisecond)
	_, _ = rand.Read(sent)
	go func() {
		_, _ = sender.Write(sent)
		sender.Close()
	}()
	ended := make(chan struct{})
	go func() {
		n.pipe(from, to, source, sink)
		close(ended)
	}()
	var got bytes.Buffer
	for heal, turn := func() {}, 0; ; turn++ {
		if heal(); turn%3 == 0 {
			heal = n.slowDown(from)
		} else if turn%3 == 1 {
			time.AfterFunc(time.Millisecond, n.isolate(from))
		}
		if _, err := io.CopyN(&got, receiver, 256<<10); err != nil {
			break
		}
	}
	if <-ended; !bytes.Equal(got.Bytes(), sent) {
		t.Errorf("%d bytes came, and not the %d that were sent", got.Len(), len(sent))
	}
}

package nodefault

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestSlowAndIsolatedLinksLoseNothing(t *testing.T) {
	worker, journal := model.NodeOf(model.Worker, 1), model.NodeOf(model.Journal, 1)
	echo, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer echo.Close()
	go func() {
		if conn, err := echo.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(conn, conn)
		}
	}()
	n := newNetwork()
	defer n.close()
	proxy, err := n.route(worker, journal, echo.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", proxy)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	takesAtLeast := func(least time.Duration, began time.Time, text string) {
		t.Helper()
		got := make([]byte, len(text))
		_, _ = conn.Write([]byte(text))
		if _, err := io.ReadFull(conn, got); err != nil || string(got) != text || time.Since(began) < least {
			t.Fatalf("%q came back as %q after %v: %v", text, got, time.Since(began), err)
		}
	}
	for _, node := range []model.NodeID{worker, journal} {
		heal := n.slowDown(node)
		takesAtLeast(DefaultSlowBy, time.Now(), "slow "+node.String())
		heal()
		began := time.Now()
		time.AfterFunc(100*time.Millisecond, n.isolate(node))
		takesAtLeast(100*time.Millisecond, began, "isolated "+node.String())
	}
	n.setDelays(60*time.Millisecond, 30*time.Millisecond)
	takesAtLeast(60*time.Millisecond, time.Now(), "far away")
	n.slowDown(worker)
	takesAtLeast(90*time.Millisecond, time.Now(), "far away, and slow too")
}

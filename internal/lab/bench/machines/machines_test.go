package machines

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
)

func TestMachinesAreDealtTheirParts(t *testing.T) {
	for _, c := range []struct {
		hosts, want                        string
		journals, replicas, sites, workers int
	}{
		{hosts: "g a b c", want: "[] [journal-1 worker-1] [journal-2 worker-2] [journal-3 worker-3]"},
		{hosts: "g a b c d e f h", want: "[] [journal-1] [journal-2] [journal-3] [worker-1] [worker-2] [worker-3] [worker-4]"},
		{hosts: "g a b c s w", sites: 1, want: "[] [journal-1 worker-2] [journal-2 worker-3] [journal-3] site [worker-1]"},
		{hosts: "g a b c d", replicas: 5, want: "refused"},
		{hosts: "g a b c", workers: 4, want: "refused"},
		{hosts: "g a b c d e", workers: 1, want: "refused"},
		{hosts: "g a b a", want: "refused"},
		{hosts: "g a b c", sites: -1, want: "refused"},
	} {
		plan, err := NewPlan(strings.Fields(c.hosts), c.journals, c.replicas, c.sites, c.workers)
		got := []string{"refused"}
		for machine := 0; err == nil && machine < len(plan.Hosts); machine++ {
			if got = append(got[:machine], fmt.Sprint(plan.nodes(machine))); plan.isSite(machine) {
				got[machine] = "site"
			}
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%+v gives %v, %v", c, got, err)
		}
	}
}

func TestBothEndsMustHoldTheSecret(t *testing.T) {
	if _, err := trust([]byte("short")); err == nil {
		t.Error("a short secret is taken")
	}
	ours, err := trust([]byte("sixteen bytes or more"))
	theirs, otherErr := trust([]byte("another sixteen bytes"))
	if err != nil || otherErr != nil {
		t.Fatal(err, otherErr)
	}
	theirs.VerifyConnection = nil
	shake := func(server, client *tls.Config) error {
		near, far := net.Pipe()
		results := make(chan error)
		for _, conn := range []*tls.Conn{tls.Server(near, server), tls.Client(far, client)} {
			go func() {
				err := conn.HandshakeContext(t.Context())
				go func() { _, _ = conn.NetConn().Read(make([]byte, 1<<16)) }() // A pipe has no room for an alert.
				results <- err
			}()
		}
		defer near.Close()
		return errors.Join(<-results, <-results)
	}
	if err := shake(ours, ours); err != nil {
		t.Error(err)
	}
	if asClient, asServer := shake(ours, theirs), shake(theirs, ours); !errors.Is(asClient, errOtherSecret) || !errors.Is(asServer, errOtherSecret) {
		t.Errorf("a stranger meets %v and %v", asClient, asServer)
	}
}

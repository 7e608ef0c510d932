package pki

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// handshake returns whom a server takes its caller for, or 0 if it refuses the caller.
func handshake(server, client *tls.Config) (model.NodeID, *tls.ConnectionState) {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		_, _ = io.Copy(io.Discard, tls.Client(far, client))
		far.Close()
	}()
	conn := tls.Server(near, server)
	if conn.Handshake() != nil {
		return 0, nil
	}
	state := conn.ConnectionState()
	peer, _ := Peer(&state)
	return peer.Node, &state
}

func TestOnlyAListedWorkerOrRunnerMaySignItsOwnCertificate(t *testing.T) {
	ca, journal := must(NewAuthority()), model.NodeOf(model.Journal, 1)
	server, key, stranger := must(ca.Credentials(Identity{Node: journal})), must(NewOwnKey()), must(NewOwnKey())
	must(0, server.UseAPI(must(ca.IssueAPI())))
	listed := key.ID
	server.Admit(func(_ model.NodeID, id []byte) bool { return bytes.Equal(id, listed) })
	var open *tls.ConnectionState
	for _, role := range []model.Role{model.Worker, model.Runner, model.Journal, model.Agent} {
		for _, own := range []*OwnKey{key, stranger} {
			id := Identity{Node: model.NodeOf(role, 9)}
			if role == model.Agent {
				id.Provider = "alpha"
			}
			caller := must(LoadCredentials(ca.Cert, must(certify(nil, id.template(), own.key))))
			overAPI := caller.APIClient()
			overAPI.ServerName = "localhost"
			for _, ends := range [][2]*tls.Config{{server.MeshServer(), caller.MeshClient(journal)}, {server.APIServer(), overAPI}} {
				got, state := handshake(ends[0], ends[1])
				if want := own == key && (role == model.Worker || role == model.Runner); (got == id.Node) != want {
					t.Errorf("%s, whose key is listed: %t, is taken for %v", id.Node, own == key, got)
				} else if want {
					open = state
				}
			}
		}
	}
	trusted := server.Trusts(open)
	if listed = nil; !trusted || server.Trusts(open) {
		t.Errorf("an open connection is trusted while its key is listed: %t, and afterwards: %t", trusted, server.Trusts(open))
	}
}

func TestAnotherAuthoritysNodeIsRefusedAlsoIfItInsists(t *testing.T) {
	ca, journal := must(NewAuthority()), Identity{Node: model.NodeOf(model.Journal, 1)}
	server, foreign := must(ca.Credentials(journal)), must(must(must(NewAuthority()).IssueNode(journal)).TLS())
	server.Admit(func(model.NodeID, []byte) bool { return true })
	for _, port := range []*tls.Config{server.MeshServer(), server.APIServer()} {
		client := server.MeshClient(journal.Node)
		client.NextProtos = nil
		if got, _ := handshake(port, client); got != journal.Node {
			t.Errorf("the cluster's own node is taken for %v", got)
		}
		client = client.Clone()
		client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &foreign, nil }
		if got, _ := handshake(port, client); got != 0 {
			t.Errorf("a foreign node is taken for %s", got)
		}
	}
}

func TestAnAuthorityIsFollowedOnlyByItsOwnSuccessor(t *testing.T) {
	old, foreign := must(NewAuthority()), must(NewAuthority())
	next, second := must(old.Successor()), must(old.Successor())
	for name, c := range map[string]struct {
		trusted, offered []byte
		want             bool
	}{
		"the first step":          {old.Cert, old.Bundle(next), true},
		"the first step again":    {old.Bundle(next), old.Bundle(second), true},
		"the last step":           {old.Bundle(next), next.Cert, true},
		"all steps at once":       {old.Cert, next.Cert, true},
		"back from the first":     {old.Bundle(next), old.Cert, false},
		"back from the last":      {next.Cert, old.Bundle(next), false},
		"by a replaced authority": {next.Cert, second.Cert, false},
		"a stranger":              {old.Cert, old.Bundle(must(foreign.Successor())), false},
		"a stranger beside it":    {old.Cert, slices.Concat(foreign.Cert, next.Cert), false},
		"nothing":                 {old.Cert, nil, false},
	} {
		if Follows(c.trusted, c.offered) != c.want {
			t.Errorf("%s: want %t", name, c.want)
		}
	}
}

package pki

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestCertificateStatesIdentity(t *testing.T) {
	ca := must(LoadAuthority(must(NewAuthority()).Pair))
	id := Identity{Node: model.NodeOf(model.Agent, 7), Provider: "zürich & co"}
	pair := must(ca.IssueNode(id))
	windows := func(text []byte) []byte {
		return append([]byte("\uFEFF"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)
	}
	if got := must(LoadCredentials(windows(ca.Cert), Pair{windows(pair.Cert), windows(pair.Key)})).Identity; got != id {
		t.Errorf("identity %v, want %v", got, id)
	}
	if _, err := LoadCredentials(must(NewAuthority()).Cert, pair); err == nil {
		t.Error("another cluster accepted the certificate")
	}
	if _, err := LoadCredentials(ca.Cert, must(ca.IssueAPI("grid.example"))); err == nil {
		t.Error("the API's certificate passed for a node's")
	}
	if _, err := LoadAuthority(pair); err == nil {
		t.Error("a node's certificate passed for an authority")
	}
	for _, bad := range []Identity{{}, {Node: id.Node}, {Node: model.NodeOf(model.Worker, 1), Provider: "alpha"}} {
		if _, err := ca.IssueNode(bad); err == nil {
			t.Errorf("issued a certificate for %v", bad)
		}
	}
}

func TestSecretsRoundTrip(t *testing.T) {
	hash := HashToken(NewToken())
	if must(ParseTokenHash(hash.String()+"\r\n")) != hash || HashToken(NewToken()) == hash {
		t.Error("token hashes must parse back, and differ")
	}
	key := must(ParseSigningKey(must(NewSigningKey())))
	if !ed25519.Verify(must(ParseClusterKey(base64.StdEncoding.EncodeToString(key.Public().(ed25519.PublicKey)))), hash[:], ed25519.Sign(key, hash[:])) {
		t.Error("the cluster key does not verify its own signature")
	}
	if _, err := ParseSigningKey(must(NewAuthority()).Key); err == nil {
		t.Error("a P-256 key passed for a signing key")
	}
}

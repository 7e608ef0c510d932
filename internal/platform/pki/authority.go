// Package pki makes and checks a cluster's credentials: its certificate authority,
// the certificates of nodes and of the API, the key that signs evidence, and bearer
// tokens. Certificates and keys are passed as PEM; the package touches no files.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const lifetimeYears = 10

// Pair is a certificate and its private key, in PEM.
type Pair struct{ Cert, Key []byte }

// Authority issues a cluster's certificates. Nodes need only its Cert, never its Key.
type Authority struct {
	Pair
	parsed  tls.Certificate
	bundled bool
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	return authorityOf(key)
}

func authorityOf(key *ecdsa.PrivateKey, extensions ...pkix.Extension) (*Authority, error) {
	pair, err := certify(nil, &x509.Certificate{
		Subject: pkix.Name{CommonName: "Reprise cluster " + rand.Text()[:8]},
		IsCA:    true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign, ExtraExtensions: extensions,
	}, key)
	if err != nil {
		return nil, err
	}
	return LoadAuthority(pair)
}

// LoadAuthority reads the Pair of an authority. Of a bundle, it takes the one that the key belongs to.
func LoadAuthority(pair Pair) (*Authority, error) {
	certs, err := certificates(pair.Cert)
	for _, cert := range certs {
		var parsed tls.Certificate
		if parsed, err = (Pair{encodeCertificate(cert.Raw), pair.Key}).TLS(); err != nil {
			continue
		}
		if !cert.IsCA {
			return nil, fmt.Errorf("the certificate of %q cannot issue others; use the cluster's CA certificate", cert.Subject.CommonName)
		}
		return &Authority{Pair: pair, parsed: parsed, bundled: len(certs) > 1}, nil
	}
	return nil, err
}

// IssueNode makes a node's certificate. Only a journal node's can accept connections.
func (a *Authority) IssueNode(id Identity) (Pair, error) {
	if err := id.validate(); err != nil {
		return Pair{}, err
	}
	return issue(&a.parsed, id.template())
}

func (id Identity) template() *x509.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: id.Node.String()}, URIs: []*url.URL{id.uri()},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if id.Node.Role() == model.Journal {
		template.DNSNames = []string{meshName(id.Node)}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return template
}

// IssueAPI makes a certificate for the API port, valid for these host names and IP
// addresses and for loopback. It cannot be used to join the mesh.
func (a *Authority) IssueAPI(hosts ...string) (Pair, error) {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Reprise API"},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, hosts...) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return issue(&a.parsed, template)
}

// newKey makes one of P-256, since browsers and some gRPC builds refuse Ed25519 certificates.
func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// issue signs a certificate for a new key.
func issue(parent *tls.Certificate, template *x509.Certificate) (Pair, error) {
	key, err := newKey()
	if err != nil {
		return Pair{}, err
	}
	return certify(parent, template, key)
}

// certify signs with the key itself if there is no parent.
func certify(parent *tls.Certificate, template *x509.Certificate, key *ecdsa.PrivateKey) (Pair, error) {
	if parent == nil {
		parent = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.BasicConstraintsValid = true
	// It is valid from 1970, so that a host whose clock is behind, however far, can still connect.
	template.NotBefore = time.Unix(0, 0)
	if end := time.Now().AddDate(lifetimeYears, 0, 0); end.After(template.NotAfter) {
		template.NotAfter = end
	}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, parent.Leaf, key.Public(), parent.PrivateKey)
	keyPEM, keyErr := encodeKey(key)
	return Pair{Cert: encodeCertificate(cert), Key: keyPEM}, errors.Join(certErr, keyErr)
}

// decodeKey returns nil unless the text is a private key in PEM.
func decodeKey(text []byte) (key any) {
	if block, _ := pem.Decode(withoutMark(text)); block != nil {
		key, _ = x509.ParsePKCS8PrivateKey(block.Bytes)
	}
	return key
}

func encodeKey(key any) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"
)

// While an authority is being replaced, "the CA certificate" is a bundle of two, and both are trusted.

// certificates parses all that a PEM text holds.
func certificates(text []byte) (certs []*x509.Certificate, err error) {
	for block, rest := pem.Decode(withoutMark(text)); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certs = append(certs, cert)
	}
	if len(certs) == 0 {
		return nil, errors.New("no certificate in PEM was found")
	}
	return certs, nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// Name tells this authority from every other.
func (a *Authority) Name() string { return a.parsed.Leaf.Subject.CommonName }

// Alone returns the authority's own certificate, without others of its bundle.
func (a *Authority) Alone() []byte { return encodeCertificate(a.parsed.Leaf.Raw) }

// Bundle returns a CA certificate that trusts both this authority and another.
func (a *Authority) Bundle(next *Authority) []byte { return slices.Concat(a.Alone(), next.Alone()) }

// Bundled reports whether other authorities are trusted besides this one.
func (a *Authority) Bundled() bool { return a.bundled }

// Superseded reports whether its bundle has a later authority than this one.
func (a *Authority) Superseded() bool {
	certs, err := certificates(a.Cert)
	return err == nil && !certs[len(certs)-1].Equal(a.parsed.Leaf)
}

// ShareAuthority reports whether two CA certificates trust one and the same authority.
func ShareAuthority(a, b []byte) bool {
	ours, _ := certificates(a) // One that cannot be read trusts none.
	theirs, _ := certificates(b)
	return slices.ContainsFunc(ours, func(cert *x509.Certificate) bool { return slices.ContainsFunc(theirs, cert.Equal) })
}

// Signed reports whether this authority issued a certificate.
func (a *Authority) Signed(cert []byte) bool {
	certs, err := certificates(cert)
	return err == nil && certs[0].CheckSignatureFrom(a.parsed.Leaf) == nil
}

// Renew issues a new key and certificate for the same node or hosts. The old one may have expired, or be another authority's.
func (a *Authority) Renew(old []byte) (Pair, error) {
	certs, err := certificates(old)
	if err != nil {
		return Pair{}, err
	}
	cert := certs[0]
	if cert.IsCA {
		return Pair{}, fmt.Errorf("%q is an authority, which is replaced and not renewed", cert.Subject.CommonName)
	}
	return issue(&a.parsed, &x509.Certificate{
		Subject: cert.Subject, URIs: cert.URIs, DNSNames: cert.DNSNames, IPAddresses: cert.IPAddresses,
		KeyUsage: cert.KeyUsage, ExtKeyUsage: cert.ExtKeyUsage, NotAfter: cert.NotAfter.Add(time.Second),
	})
}

// Replace makes new connections use other credentials of the same node. Without an API certificate, they keep the present one.
func (c *Credentials) Replace(next *Credentials) error {
	if next.Identity != c.Identity {
		return fmt.Errorf("the new certificate is for %s, not %s", next.uri(), c.uri())
	}
	c.node.Store(next.node.Load())
	if api := next.api.Load(); api != nil {
		c.api.Store(api)
	}
	return nil
}

// Trusts reports whether a connection's peer still has a valid certificate, of an authority that is still trusted or a key that is still listed.
func (c *Credentials) Trusts(state *tls.ConnectionState) bool {
	if len(state.PeerCertificates) == 0 {
		return false
	}
	// The handshake has checked the signature, and no two authorities have one name.
	cert := state.PeerCertificates[0]
	return c.checkCurrent(cert) == nil && (joinedKey(cert) != nil ||
		slices.ContainsFunc(c.node.Load().authorities, func(a *x509.Certificate) bool { return bytes.Equal(a.RawSubject, cert.RawIssuer) }))
}

// Summary says what credentials rest on, and for how long.
type Summary struct {
	// Trusted and Issuers name authorities: those whose certificates are accepted, and those that issued the node's own.
	Trusted, Issuers []string
	// Expires is the earliest end of the node's certificates, and AuthorityExpires that of their issuers.
	Expires, AuthorityExpires time.Time
	// Ends is that of the certificate which it shows to other nodes.
	Ends time.Time
	// JoinedKey is the ID of the node's key if it has joined by token. It then has no issuers, and relies on the latest authority.
	JoinedKey []byte
}

// Summary describes the credentials in use.
func (c *Credentials) Summary() (s Summary) {
	node := c.node.Load()
	own := []*x509.Certificate{node.base.Certificates[0].Leaf}
	if api := c.api.Load(); api != nil {
		own = append(own, api.Leaf)
	}
	earliest := func(t *time.Time, cert *x509.Certificate) {
		if t.IsZero() || cert.NotAfter.Before(*t) {
			*t = cert.NotAfter
		}
	}
	for _, cert := range own {
		earliest(&s.Expires, cert)
		s.Issuers = append(s.Issuers, cert.Issuer.CommonName)
	}
	s.Issuers, s.Ends = slices.Compact(s.Issuers), own[0].NotAfter
	for _, authority := range node.authorities {
		s.Trusted = append(s.Trusted, authority.Subject.CommonName)
		if slices.Contains(s.Issuers, authority.Subject.CommonName) {
			earliest(&s.AuthorityExpires, authority)
		}
	}
	if s.JoinedKey = joinedKey(own[0]); s.JoinedKey != nil {
		s.Issuers, s.AuthorityExpires = nil, node.authorities[len(node.authorities)-1].NotAfter
	}
	return s
}

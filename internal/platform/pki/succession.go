package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"slices"
)

// Nobody copies ca.crt to a node that has joined, so it takes a new authority from the journal nodes. It must not take their word for it.
// So an authority's certificate bears its predecessor's signature of its key.

// endorsementID is in the arc that X.660 leaves free for use without registration.
var endorsementID = asn1.ObjectIdentifier{2, 999, 7400, 1}

func endorsed(public []byte) []byte { return append([]byte("reprise successor\x00"), public...) }

// Successor makes an authority that is to replace this one.
func (a *Authority) Successor() (*Authority, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, err
	}
	signature, err := crypto.SignMessage(a.parsed.PrivateKey.(crypto.Signer), rand.Reader, endorsed(public), crypto.SHA256)
	if err != nil {
		return nil, err
	}
	return authorityOf(key, pkix.Extension{Id: endorsementID, Value: signature})
}

// Follows reports whether whoever trusts one CA certificate may go over to another: its latest authority is the same or a new successor, and it adds no other.
func Follows(trusted, offered []byte) bool {
	ours, _ := certificates(trusted) // One that cannot be read has none.
	theirs, _ := certificates(offered)
	if len(ours) == 0 || len(theirs) == 0 {
		return false
	}
	unknown := func(cert *x509.Certificate) bool { return !slices.ContainsFunc(ours, cert.Equal) }
	latest := theirs[len(theirs)-1]
	endorses := func(by *x509.Certificate) bool {
		return slices.ContainsFunc(latest.Extensions, func(e pkix.Extension) bool {
			return e.Id.Equal(endorsementID) && by.CheckSignature(x509.ECDSAWithSHA256, endorsed(latest.RawSubjectPublicKeyInfo), e.Value) == nil
		})
	}
	return !slices.ContainsFunc(theirs[:len(theirs)-1], unknown) && (latest.Equal(ours[len(ours)-1]) || unknown(latest) && slices.ContainsFunc(ours, endorses))
}

// Authorities returns the CA certificate in use.
func (c *Credentials) Authorities() (text []byte) {
	for _, authority := range c.node.Load().authorities {
		text = append(text, encodeCertificate(authority.Raw)...)
	}
	return text
}

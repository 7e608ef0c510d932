package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// statementPrefix keeps a statement from passing for anything else that a node's key signs.
const statementPrefix = "reprise statement\x00"

// Sign returns the node's signature of a statement, and the certificate that others check it by, in DER.
func (c *Credentials) Sign(statement string) (signature, certificate []byte, err error) {
	own := c.node.Load().base.Certificates[0]
	signature, err = crypto.SignMessage(own.PrivateKey.(crypto.Signer), rand.Reader, []byte(statementPrefix+statement), crypto.SHA256)
	return signature, own.Leaf.Raw, err
}

// Signer returns the node that has signed a statement. It returns 0 unless that has a certificate of this cluster, which is not revoked.
func (c *Credentials) Signer(statement string, signature, certificate []byte) model.NodeID {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil {
		return 0
	}
	signer, err := identify(cert)
	if err != nil || c.checkNode(cert) != nil || cert.CheckSignature(x509.ECDSAWithSHA256, []byte(statementPrefix+statement), signature) != nil {
		return 0
	}
	return signer.Node
}

// nodeUse is what a node's certificate must be valid for.
func nodeUse(trust *tls.Config) x509.VerifyOptions {
	return x509.VerifyOptions{Roots: trust.RootCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
}

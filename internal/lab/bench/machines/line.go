package machines

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
)

const leastSecretBytes = 16

var errOtherSecret = errors.New("the other machine has another --secret")

// trust returns a configuration under which both ends must hold the secret. They derive one key from it.
func trust(secret []byte) (*tls.Config, error) {
	if len(secret) < leastSecretBytes {
		return nil, fmt.Errorf("the secret needs at least %d random bytes; make one with `head -c 32 /dev/urandom > FILE`", leastSecretBytes)
	}
	seed := sha256.Sum256(secret)
	key := ed25519.NewKeyFromSeed(seed[:])
	cert, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), key.Public(), key)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}},
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !key.Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey) {
				return errOtherSecret
			}
			return nil
		},
	}, err
}

// note is all that goes between machine 0 and another. In turn:
//
//	to 0:    Machine and Plan, to check in
//	from 0:  Files, or a Failure
//	to 0:    nothing once its nodes have started, or a Failure
//	from 0:  nothing, once the checks are over
//	to 0:    Deaths, once its nodes have stopped
//
// A site takes only the first two steps. Machine 0 hangs up when the run is over.
type note struct {
	Machine int
	Plan    Plan
	// Files are those of the cluster's folder that the machine needs, by their paths there.
	Files   map[string][]byte
	Failure string
	// Deaths names the nodes that stopped unasked.
	Deaths []string
}

type line struct {
	net.Conn
	*gob.Encoder
	*gob.Decoder
}

func newLine(conn net.Conn) *line { return &line{conn, gob.NewEncoder(conn), gob.NewDecoder(conn)} }

func (l *line) read() (n note, err error) {
	if err = l.Decode(&n); err == nil && n.Failure != "" {
		err = errors.New(n.Failure)
	}
	return n, err
}

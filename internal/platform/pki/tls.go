package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Identity is what a node's certificate states.
type Identity struct {
	Node model.NodeID
	// Provider is the only one that an agent may speak for. Other roles have none.
	Provider string
}

const identityScheme = "reprise"

func (id Identity) validate() error {
	if _, err := model.ParseNode(id.Node.String()); err != nil {
		return err
	}
	if (id.Node.Role() == model.Agent) != (id.Provider != "") {
		return fmt.Errorf("%s has the provider %q; an agent needs one, and other nodes have none", id.Node, id.Provider)
	}
	return nil
}

// uri looks like reprise://agent-1?provider=alpha.
func (id Identity) uri() *url.URL {
	uri := &url.URL{Scheme: identityScheme, Host: id.Node.String()}
	if id.Provider != "" {
		uri.RawQuery = url.Values{"provider": {id.Provider}}.Encode()
	}
	return uri
}

// meshName is what a dialler expects, so a journal node keeps its certificate when it moves.
func meshName(node model.NodeID) string { return node.String() + ".reprise.invalid" }

func identify(cert *x509.Certificate) (Identity, error) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != identityScheme {
		return Identity{}, fmt.Errorf("the certificate of %q is not a node's", cert.Subject.CommonName)
	}
	node, err := model.ParseNode(cert.URIs[0].Host)
	if err != nil {
		return Identity{}, err
	}
	id := Identity{Node: node, Provider: cert.URIs[0].Query().Get("provider")}
	return id, id.validate()
}

// Peer returns the node at the other end of a connection whose certificate was verified.
func Peer(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}, errors.New("the peer showed no certificate of this cluster")
	}
	return identify(state.VerifiedChains[0][0])
}

// withoutMark drops the byte-order mark that some editors put before PEM.
func withoutMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\uFEFF")) }

// TLS parses the pair.
func (p Pair) TLS() (tls.Certificate, error) {
	return tls.X509KeyPair(withoutMark(p.Cert), withoutMark(p.Key))
}

// ClientTLS returns the configuration of an API client that trusts only this authority.
func ClientTLS(caCert []byte) (*tls.Config, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(withoutMark(caCert)) {
		return nil, errors.New("the CA certificate is not valid PEM; copy it again from the cluster")
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots}, nil
}

// Credentials let a node prove its identity, and check that of others.
type Credentials struct {
	Identity
	base *tls.Config
}

// LoadCredentials checks that the authority issued a node's certificate.
func LoadCredentials(caCert []byte, node Pair) (*Credentials, error) {
	base, err := ClientTLS(caCert)
	if err != nil {
		return nil, err
	}
	cert, err := node.TLS()
	if err != nil {
		return nil, err
	}
	id, err := identify(cert.Leaf)
	if err != nil {
		return nil, err
	}
	if _, err := cert.Leaf.Verify(x509.VerifyOptions{Roots: base.RootCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return nil, fmt.Errorf("the certificate of %s does not fit this cluster; issue a new one: %w", id.Node, err)
	}
	base.Certificates, base.ClientCAs = []tls.Certificate{cert}, base.RootCAs
	return &Credentials{Identity: id, base: base}, nil
}

// Credentials issues and loads a node's certificate in one step.
func (a *Authority) Credentials(id Identity) (*Credentials, error) {
	pair, err := a.IssueNode(id)
	if err != nil {
		return nil, err
	}
	return LoadCredentials(a.Cert, pair)
}

// MeshProtocol names, in the TLS handshake, the version of the frames and messages between nodes.
// A release that changes their meaning offers its own name and then this one, so that upgrades can roll.
const MeshProtocol = "reprise-mesh/1"

// MeshServer returns the configuration of a mesh port, which admits only the cluster's nodes.
func (c *Credentials) MeshServer() *tls.Config {
	config := c.base.Clone()
	config.ClientAuth, config.SessionTicketsDisabled = tls.RequireAndVerifyClientCert, true
	config.DynamicRecordSizingDisabled, config.NextProtos = true, []string{MeshProtocol}
	return config
}

// MeshClient returns the configuration for dialling one journal node, and no other.
func (c *Credentials) MeshClient(peer model.NodeID) *tls.Config {
	config := c.base.Clone()
	config.ServerName, config.DynamicRecordSizingDisabled = meshName(peer), true
	config.NextProtos = []string{MeshProtocol}
	return config
}

// APIServer returns the configuration of an API port. Other nodes may show a
// certificate there in place of a token.
func (c *Credentials) APIServer(api Pair) (*tls.Config, error) {
	cert, err := api.TLS()
	if err != nil {
		return nil, err
	}
	config := c.base.Clone()
	config.Certificates, config.ClientAuth = []tls.Certificate{cert}, tls.VerifyClientCertIfGiven
	config.NextProtos = []string{"h2", "http/1.1"}
	return config, nil
}

// APIClient returns the configuration with which a node calls another's API port.
func (c *Credentials) APIClient() *tls.Config { return c.base.Clone() }

package pki

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Identity is what a node's certificate states.
type Identity struct {
	Node model.NodeID
	// Provider is the only one that an agent may speak for. Other roles have none.
	Provider string
}

const (
	identityScheme = "reprise"
	handshakeWait  = 5 * time.Second
)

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

// Peer returns the node at the other end of a connection. That must have one of the configurations of Credentials, which verify it.
func Peer(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the peer showed no certificate of this cluster")
	}
	return identify(state.PeerCertificates[0])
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

// Credentials let a node prove its identity, and check that of others. They are safe for concurrent use.
type Credentials struct {
	Identity
	node atomic.Pointer[nodeKeys]
	api  atomic.Pointer[tls.Certificate]
	// revoked is as given to Refuse.
	revoked atomic.Pointer[func(model.NodeID, time.Time) bool]
	// listed is as given to Admit.
	listed atomic.Pointer[func(model.NodeID, []byte) bool]
}

type nodeKeys struct {
	base        *tls.Config
	authorities []*x509.Certificate
}

func (c *Credentials) config() *tls.Config {
	config := c.node.Load().base.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error { return c.checkCurrent(state.PeerCertificates[0]) }
	if own := &config.Certificates[0]; joinedKey(own.Leaf) != nil {
		// Servers ask for a certificate of their authority, and would otherwise be shown none.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return own, nil }
	}
	return config
}

// serverConfig verifies callers' certificates itself, since those of nodes that have joined lead to no authority.
func (c *Credentials) serverConfig(demand tls.ClientAuthType) *tls.Config {
	config := c.node.Load().base.Clone()
	config.ClientAuth = demand
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		return c.checkNode(state.PeerCertificates[0])
	}
	return config
}

// following returns a server's configuration that is made anew for each connection.
func following(current func() *tls.Config) *tls.Config {
	config := current()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return current(), nil }
	return config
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
	if _, err := cert.Leaf.Verify(nodeUse(base)); err != nil && joinedKey(cert.Leaf) == nil {
		return nil, fmt.Errorf("the certificate of %s does not fit this cluster; issue a new one with `reprise cluster renew %[1]s`: %w", id.Node, err)
	}
	base.Certificates, base.ClientCAs = []tls.Certificate{cert}, base.RootCAs
	authorities, err := certificates(caCert)
	if err != nil {
		return nil, err
	}
	c := &Credentials{Identity: id}
	c.node.Store(&nodeKeys{base, authorities})
	return c, nil
}

// Credentials issues and loads a node's certificate in one step.
func (a *Authority) Credentials(id Identity) (*Credentials, error) {
	pair, err := a.IssueNode(id)
	if err != nil {
		return nil, err
	}
	return LoadCredentials(a.Cert, pair)
}

// MeshServer returns the configuration of a mesh port, which admits only the cluster's nodes.
func (c *Credentials) MeshServer() *tls.Config {
	return following(func() *tls.Config {
		config := c.serverConfig(tls.RequireAnyClientCert)
		config.SessionTicketsDisabled = true
		config.DynamicRecordSizingDisabled, config.NextProtos = true, slices.Concat(meshProtocols, []string{StandbyProtocol})
		return config
	})
}

// MeshClient returns the configuration for dialling one journal node, and no other.
func (c *Credentials) MeshClient(peer model.NodeID) *tls.Config {
	config := c.config()
	config.ServerName, config.DynamicRecordSizingDisabled = meshName(peer), true
	config.NextProtos = meshProtocols
	return config
}

// UseAPI sets the certificate of the node's API port.
func (c *Credentials) UseAPI(api Pair) error {
	cert, err := api.TLS()
	if err != nil {
		return err
	}
	if _, err := cert.Leaf.Verify(x509.VerifyOptions{Roots: c.node.Load().base.RootCAs}); err != nil {
		return fmt.Errorf("the API certificate of %s does not fit this cluster; issue a new one with `reprise cluster renew %[1]s`: %w", c.Node, err)
	}
	c.api.Store(&cert)
	return nil
}

// APIServer returns the configuration of an API port. Other nodes may show a
// certificate there in place of a token. Until UseAPI, it answers only NodeTransport.
func (c *Credentials) APIServer() *tls.Config {
	return following(func() *tls.Config {
		config := c.serverConfig(tls.RequestClientCert)
		config.Certificates, config.GetCertificate, config.NextProtos = nil, c.certificateFor, []string{"h2", "http/1.1"}
		return config
	})
}

func (c *Credentials) certificateFor(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if hello.ServerName == meshName(c.Node) {
		return &c.node.Load().base.Certificates[0], nil
	} else if api := c.api.Load(); api != nil {
		return api, nil
	}
	return nil, errors.New("the key of the API port is still sealed")
}

// NodeTransport calls one journal node's API port, where that shows the certificate that it has for other nodes.
func (c *Credentials) NodeTransport(peer model.NodeID) *http.Transport {
	return &http.Transport{DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		config := c.config()
		config.ServerName = meshName(peer)
		return (&tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeWait}, Config: config}).DialContext(ctx, network, address)
	}}
}

// APIClient returns the configuration with which a node calls another's API port, as it is now.
func (c *Credentials) APIClient() *tls.Config { return c.config() }

// APITransport calls other nodes' API ports, each time with the latest credentials.
func (c *Credentials) APITransport() *http.Transport {
	return &http.Transport{ForceAttemptHTTP2: true, DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		config := c.APIClient()
		config.NextProtos = []string{"h2"}
		return (&tls.Dialer{Config: config}).DialContext(ctx, network, address)
	}}
}

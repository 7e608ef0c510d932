package client

import (
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/platform/apidial"
	"github.com/reprise-grid/reprise/internal/platform/hands"
)

const (
	// UserHeader names the researcher for whom an operator acts.
	UserHeader = "Reprise-User"
	// RetryHeader, on an error, says how many milliseconds to wait before a retry.
	RetryHeader = "Retry-After-Ms"

	defaultRetryFor = 20 * time.Second
	// idleConnections to each node are kept for sessions' messages.
	idleConnections = 256
)

// API is the generated client of one endpoint. Its method expressions, such as
// API.ListJobs, are the arguments of Call.
type API = reprisev1connect.RepriseServiceClient

// Client talks to one cluster as one user. It is safe for concurrent use.
type Client struct {
	*cluster
	http     *http.Client
	retryFor time.Duration
	// renewal follows the token in a request. It is empty, or a plus and a key.
	renewal string
	token   string
	user    string
	waiting func(reason string)
	// newSince is set for a submission whose request id is new.
	newSince string
	// hands make the attempts at calls. Only a session's own client has any.
	hands *hands.Hands
}

// cluster is what the clients that derive from one New share.
type cluster struct {
	config    Config
	transport *http.Transport
	// batchTransport keeps batches of calls apart from streams, such as that of the jobs which they change.
	batchTransport *http.Transport
	// plainTransport speaks HTTP/1.1, which costs both ends a fraction of what HTTP/2 does for each small call.
	plainTransport *http.Transport
	// openPipes has each *pipe as a key, and listening counts the sessions that follow replies.
	openPipes sync.Map
	listening atomic.Int32
	endpoints atomic.Pointer[endpoints]
	// preferred is the endpoint that calls go to first.
	preferred  atomic.Int32
	preference atomic.Pointer[preference]
	comparison comparison
	// replaying counts the open replays, and crowded those that have begun beside another.
	replaying, crowded atomic.Int64
	// latency is a moving average of the time to an answer, in nanoseconds.
	latency     atomic.Int64
	reached     atomic.Bool
	counters    counters
	submissions lines
	now         atomic.Pointer[reading]
	growth      atomic.Pointer[string]
	// history is the latest that a response has shown.
	history atomic.Pointer[history]
}

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.Founding = nil
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(config.CA)) {
		return nil, errors.New(`"ca" in the client configuration holds no PEM certificate; copy it from the cluster's client.json`)
	}
	shared := &cluster{config: config, transport: newPingedTransport(roots), batchTransport: newPingedTransport(roots), plainTransport: apidial.Transport(roots)}
	// Without a limit, every batch that comes during the handshake would begin its own.
	shared.batchTransport.MaxConnsPerHost, shared.batchTransport.IdleConnTimeout = 2, time.Minute
	shared.plainTransport.MaxIdleConnsPerHost, shared.plainTransport.IdleConnTimeout = idleConnections, time.Minute
	c := &Client{cluster: shared, retryFor: defaultRetryFor, token: config.Token}
	if config.Renewal != "" {
		c.renewal = "+" + config.Renewal
	}
	c.http = &http.Client{Transport: authorizer{shared, shared.transport, c}}
	shared.endpoints.Store(shared.newEndpoints(0, config.Endpoints))
	shared.announcePreference()
	shared.submissions.of = map[caller]*line{}
	shared.now.Store(new(reading))
	shared.history.Store(new(history))
	shared.growth.Store(&config.Growth)
	shared.preferred.Store(rand.Int32N(int32(len(config.Endpoints))))
	return c, nil
}

// newPingedTransport speaks HTTP/2. Pings are how a stream learns that its node is paused or cut off.
func newPingedTransport(roots *x509.CertPool) *http.Transport {
	t := apidial.Transport(roots)
	t.ForceAttemptHTTP2, t.HTTP2 = true, &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 2 * time.Second}
	return t
}

// As returns a client with which an operator acts for a researcher. It shares c's connections.
func (c *Client) As(user string) *Client {
	derived := *c
	derived.user = user
	derived.http = &http.Client{Transport: authorizer{c.cluster, c.transport, &derived}}
	return &derived
}

// WithToken returns a client for the holder of another token. It shares c's connections.
func (c *Client) WithToken(token string) *Client {
	derived := *c
	derived.token, derived.renewal = token, ""
	return derived.As("")
}

// RetryingFor returns a client that gives up on a call, or on resuming a
// stream, after d instead of 20 s. It shares c's connections.
func (c *Client) RetryingFor(d time.Duration) *Client {
	derived := *c
	derived.retryFor = d
	return &derived
}

// Config returns the configuration that the client was made from, with the endpoints as the cluster last gave them.
func (c *Client) Config() Config {
	config := c.config
	config.Endpoints, config.Growth = c.endpoints.Load().urls, *c.growth.Load()
	config.Token, config.Renewal = c.token, strings.TrimPrefix(c.renewal, "+")
	return config
}

// HTTP returns an HTTP client that trusts the cluster and presents the token.
// Use it only for the cluster's endpoints.
func (c *Client) HTTP() *http.Client { return c.http }

// BulkHTTP is HTTP with a connection for each open request, which long answers fill several times as fast.
// Unlike HTTP, it does not notice a node that has gone silent.
func (c *Client) BulkHTTP() *http.Client {
	return &http.Client{Transport: authorizer{c.cluster, c.plainTransport, c}}
}

// Endpoints lists the endpoints, starting with the one that last answered first.
func (c *Client) Endpoints() []string {
	all := c.endpoints.Load().urls
	first := int(c.preferred.Load()) % len(all)
	return append(all[first:len(all):len(all)], all[:first]...)
}

// API returns the generated client of the endpoint that last answered first. It does not retry.
func (c *Client) API() API {
	return reprisev1connect.NewRepriseServiceClient(c.http, strings.TrimRight(c.Endpoints()[0], "/"))
}

// Close drops the idle connections of this client and of those that share them.
func (c *Client) Close() {
	for p := range c.openPipes.Range {
		p.(*pipe).closeIfIdle(0)
	}
	c.transport.CloseIdleConnections()
	c.batchTransport.CloseIdleConnections()
	c.plainTransport.CloseIdleConnections()
}

func request[T any](c *Client, message *T) *connect.Request[T] {
	r := connect.NewRequest(message)
	c.identify(r.Header())
	if c.newSince != "" {
		r.Header().Set(newSinceHeader, c.newSince)
	}
	return r
}

func (c *Client) identify(header http.Header) {
	header.Set("Authorization", "Bearer "+c.token+c.renewal)
	if c.user != "" {
		header.Set(UserHeader, c.user)
	}
}

// authorizer adds a caller's credentials to every request, and learns from every response.
type authorizer struct {
	*cluster
	next http.RoundTripper
	// caller is nil where clients share it, and each request brings its own.
	caller *Client
}

func (a authorizer) RoundTrip(r *http.Request) (*http.Response, error) {
	if a.caller != nil {
		r = r.Clone(r.Context())
		a.caller.identify(r.Header)
	}
	response, err := a.roundTripInHistory(a.next, a.showGrowth(r))
	if err == nil {
		a.reached.Store(true)
		a.readNow(response.Header.Get(nowHeader))
		a.keepGrowth(response.Header)
		a.learn(response.Header.Get(endpointsHeader))
	}
	return response, err
}

func raise(to *atomic.Uint64, value uint64) {
	for old := to.Load(); old < value && !to.CompareAndSwap(old, value); {
		old = to.Load()
	}
}

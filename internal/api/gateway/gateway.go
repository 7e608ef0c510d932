// Package gateway serves the API on a journal node. It checks who may do what,
// compiles programs, refuses overload at the door, and turns requests into inputs and
// questions for the cluster. It holds no state of its own but caches, so any node can
// take any request or its retry.
package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/api/web"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/ahead"
	"github.com/reprise-grid/reprise/internal/history/files"
	"github.com/reprise-grid/reprise/internal/history/horizon"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/serving"
)

// Config describes a gateway.
type Config struct {
	// Node is the journal node that the gateway runs on.
	Node     *live.Node
	Topology *journalpb.Topology
	// Bootstrap is the hash of the first operator's token, or zero for none.
	Bootstrap pki.TokenHash
	History   ahead.Saved
	// Disk, if set, keeps the acts that lane 0 cannot save yet.
	Disk disk.FS
	// Workers is how many the cluster was founded with.
	Workers int
	// Journals are those that the configuration names, which the topology may lack.
	Journals []model.NodeID
	// SigningKey returns the key that signs exported evidence. Without it, exports are refused.
	SigningKey func() ed25519.PrivateKey
	// Problems, if set, returns what is unhealthy on this node, for GetCluster.
	Problems func() []string
	// Stuck, if set, returns what an operator must do for a lane to get a leader, if anything.
	Stuck func() string
	// Removed, if set, reports whether a node's certificate is to be refused.
	Removed func(model.NodeID) bool
	// Revoked, if set, returns the tokens that the node or the archive knows to be so.
	Revoked func() []*journalpb.Token
	// LargestPart, if set, is the most memory in bytes that the workers can give one part of a job.
	LargestPart int64
	// Memory is the node's budget in bytes, of which callers may hold a part. It defaults to the least, 1 GiB.
	Memory int64
	// ReplayRoom, if set, is the check of replay.WithRoom.
	ReplayRoom func(allocating int64) error
	// Log defaults to slog.Default.
	Log *slog.Logger
}

// Gateway implements reprisev1connect.RepriseServiceHandler.
type Gateway struct {
	node     *live.Node
	history  ahead.Saved
	problems func() []string
	stuck    func() string
	removed  func(model.NodeID) bool
	lineage  func() string
	log      *slog.Logger
	metrics  callMetrics
	signer   func() ed25519.PrivateKey
	uplink   *uplink.Uplink
	tokens   *access.Tokens
	logins   logins
	trail    *access.Trail
	door     *door
	programs *programs
	known    *knownJobs
	effects  effects
	saving   savingControls
	pauses   *pauses
	lookUps  *lookUps
	heard    *heardJobs
	recalls  *recalls
	laneNews laneNews
	scripts  *scriptStates
	owed     *owedAnswers
	files    *files.Store
	// unfit, if set, reports whether new requests are refused or held, as this node's history may not be the cluster's.
	unfit func() bool
	// growth, if set, returns the value of GrowthHeader.
	growth      func() string
	memberships *memberships
	losses      *lossActs
	// begun is the latest epoch that a lane or the grid is known to have begun.
	begun highest
	// These are nil without an archive.
	collector *horizon.Collector
	outbox    *outbox

	largestPartMiB  uint32
	foundingWorkers int
	configured      []model.NodeID
	records         *recordReaders
	mux             *http.ServeMux
	server          *http.Server
	stop            context.CancelFunc
	closed          <-chan struct{}
}

// Start runs a gateway, which takes requests once Serve is called.
func Start(config Config) *Gateway {
	ctx, stop := context.WithCancel(context.Background())
	g := &Gateway{
		node: config.Node, history: config.History, problems: config.Problems, stuck: config.Stuck, signer: config.SigningKey,
		removed: config.Removed, log: cmp.Or(config.Log, slog.Default()), metrics: newCallMetrics(),
		door: newDoor(), programs: newPrograms(), known: newKnownJobs(), scripts: newScriptStates(), owed: newOwedAnswers(), effects: newEffects(), heard: newHeardJobs(),
		largestPartMiB: uint32(min(cmp.Or(config.LargestPart>>20, cell.MaxMemoryMiB), cell.MaxMemoryMiB)),
		records:        newRecordReaders(config.History, config.ReplayRoom), mux: http.NewServeMux(), stop: stop, foundingWorkers: config.Workers,
		memberships: newMemberships(), recalls: newRecalls(), configured: config.Journals, closed: ctx.Done(),
	}
	g.lookUps, g.door.room = g.newLookUps(), roomOf(config.Memory)
	g.tokens = access.NewTokens(config.Bootstrap, config.withLostRevocations(g.tokenLoader()))
	g.tokens.Refused, g.trail = noteRefusal, access.NewTrail(ctx, g.log)
	ctx = context.WithValue(ctx, trailKey{}, g.trail)
	g.uplink = uplink.Start(config.Node, config.Topology, g.tokens.Changed)
	g.losses = startLossActs(ctx, g, config.Disk)
	g.pauses = watchPauses(ctx)
	go g.tokens.Run(ctx)
	go g.known.follow(ctx, g.uplink.Jobs)

	codecs := newCodecs()
	options := append(codecs.options(),
		serving.Options(MaxRequestBytes), connect.WithInterceptors(connect.UnaryInterceptorFunc(throttled), trailing{}, g.metrics, errorCodes{g.explain},
			answerJudge{g}, unread{}, shares{g.door}, g.graceChecks()))
	path, api := reprisev1connect.NewRepriseServiceHandler(g, options...)
	// The cluster's status is most wanted, and a lost node declared, when there is no majority to confirm a token.
	g.mux.Handle(path, g.tokens.Authenticate(g.advertise(g.door.guard(api)), reprisev1connect.RepriseServiceGetClusterProcedure,
		reprisev1connect.RepriseServiceDeclareLostProcedure))
	path, many := reprisev1connect.NewBatchServiceHandler(batches{g}, options...)
	g.mux.Handle(path, g.tokens.Authenticate(g.advertise(g.door.guard(many))))
	g.mux.Handle(PipePath, g.tokens.Authenticate(g.advertise(g.door.guard(pipeHandler{batches{g}, codecs}))))
	path, summaries := reprisev1connect.NewViewServiceHandler(newViews(g), options...)
	g.mux.Handle(path, g.Authenticated(summaries))
	g.serveRunners()
	g.mux.Handle("/", web.Page())

	g.server = &http.Server{
		Handler: g.door.receive(g.mux, g.tokens.Likely), BaseContext: func(net.Listener) context.Context { return ctx }, ConnContext: withConnection,
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 10 * time.Minute, MaxHeaderBytes: 64 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 4096, MaxReceiveBufferPerConnection: 4<<20 - 1,
			SendPingTimeout: 30 * time.Second, WriteByteTimeout: time.Minute,
		},
		// The server logs only what clients do wrong, such as a failed handshake.
		ErrorLog: slog.NewLogLogger(g.log.Handler(), slog.LevelDebug),
	}
	return g
}

// Mux returns the routes of the API port. What is added to it is open to all,
// unless it is wrapped in Authenticated.
func (g *Gateway) Mux() *http.ServeMux { return g.mux }

// Authenticated lets only requests with a valid token, and within their caller's
// limits, reach next. There, access.CallerOf gives the caller, and the Gateway's
// methods can be called with the request's context.
func (g *Gateway) Authenticated(next http.Handler) http.Handler {
	return g.tokens.Authenticate(g.door.guard(next))
}

// MountInternal adds a service that only operators and journal nodes may call.
func (g *Gateway) MountInternal(path string, service http.Handler) {
	forOperators := g.tokens.Authenticate(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := operatorOnly(r.Context(), "read the whole journal"); err != nil {
			refuseHTTP(w, r, err)
			return
		}
		noteRead(r.Context(), 0, "")
		claim(w, r, nil)
		service.ServeHTTP(w, r)
	}))
	g.mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		switch peer, err := pki.Peer(r.TLS); {
		case err != nil || peer.Node.Role() != model.Journal:
			forOperators.ServeHTTP(w, r)
		case !g.node.Credentials().Trusts(r.TLS):
			// The caller connects again, with the certificate that it has now.
			w.Header().Set("Connection", "close")
			refuseHTTP(w, r, refuse(connect.CodeUnavailable, "the authority that vouched for %s has been replaced", peer.Node))
		case g.removed != nil && g.removed(peer.Node):
			// Until it stops, the node passes this code on to its own clients, which must try another node.
			refuseHTTP(w, r, refuse(connect.CodeUnavailable, "%s has been removed from the cluster", peer.Node))
		default:
			r, done := access.While(r, func() bool { return g.node.Credentials().Trusts(r.TLS) && (g.removed == nil || !g.removed(peer.Node)) })
			defer done()
			claim(w, r, nil)
			service.ServeHTTP(w, r)
		}
	})
}

// Serve answers HTTPS requests until Close, and then returns nil.
func (g *Gateway) Serve(listener net.Listener, config *tls.Config) error {
	if err := g.server.Serve(tls.NewListener(newConnections(listener, g.door), config)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close ends every request. Clients retry at another node.
func (g *Gateway) Close() error {
	defer g.losses.running.Wait()
	defer g.stop()
	return g.server.Close()
}

func (g *Gateway) query(ctx context.Context, query *journalpb.Query) (*journalpb.Answer, error) {
	asker := memberOf(ctx)
	query.Viewer, query.PlainToken = asker.viewer, asker.plain
	asked := time.Now()
	answer, err := g.pastDoubt(ctx, func() (*journalpb.Answer, error) {
		return g.fetch(ctx, query, func() (*journalpb.Answer, error) { return g.uplink.Query(ctx, query) })
	})
	if err == nil {
		g.memberships.Add(asker, membership{answer.Projects, asked})
		g.markExpired(answer.Jobs, answer.HorizonEpoch)
		markOmittedFaults(answer.Jobs)
	}
	return answer, err
}

// respond wraps an answer, unless there is an error.
func respond[T any](msg *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(msg), nil
}

package node

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/monitor"
	"github.com/reprise-grid/reprise/internal/node/sealed"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const headersWithin = 10 * time.Second

// recovery is the node's part in one, which only answers its peers unless the node accepts a loss.
func (o *Options) recovery(credentials *pki.Credentials, members *access.Members, fs disk.FS) *restore.Recovery {
	peers := &http.Client{Transport: credentials.APITransport()}
	r := &restore.Recovery{
		Archive: o.Cluster.ArchiveLocation(), Node: o.ID, Cluster: o.identity, Topology: members.Topology(), Configured: map[model.NodeID]string{},
		Lost: o.Lost, Lineage: o.Lineage, Rewind: o.Rewind, Board: o.board, FS: fs, Rand: rand.Reader, Log: o.Log,
		Peer: func(address string) historypbconnect.RecoveryServiceClient {
			return historypbconnect.NewRecoveryServiceClient(peers, "https://"+address)
		},
	}
	if hash, err := pki.ParseTokenHash(o.Cluster.OperatorTokenHash); err == nil {
		r.FirstToken = hash[:]
	}
	for _, journal := range o.Cluster.Journals {
		r.Configured[config.ID(journal.Name)] = journal.API
	}
	return r
}

// readyLog comes before a journal node runs any lane. It returns the members, which an accepted loss replaces.
func (o *Options) readyLog(ctx context.Context, r *restore.Recovery, credentials *pki.Credentials, members *access.Members) (*access.Members, error) {
	if !o.AcceptLoss {
		return members, nil
	}
	api := &http.Server{Handler: whileRecovering(r, o.keys.pads.Box, credentials, members), ReadHeaderTimeout: headersWithin, ErrorLog: slog.NewLogLogger(o.Log.Handler(), slog.LevelDebug)}
	defer api.Close()
	err := r.Run(ctx, func(address string) error {
		listener, tlsConfig, err := o.listenAPI(credentials, address)
		if err == nil {
			go func() { _ = api.Serve(tls.NewListener(listener, tlsConfig)) }() // It ends when it is closed.
		}
		return err
	})
	return o.members(r.FS), err
}

// whileRecovering serves other journal nodes, and tells everyone else what the recovery waits for.
func whileRecovering(r *restore.Recovery, pads http.Handler, credentials *pki.Credentials, members *access.Members) http.Handler {
	path, service := r.Handler()
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		peer, err := pki.Peer(request.TLS)
		trusted := err == nil && peer.Node.Role() == model.Journal && !members.Removed(peer.Node) && credentials.Trusts(request.TLS)
		if trusted && strings.HasPrefix(request.URL.Path, path) {
			service.ServeHTTP(w, request)
			return
		} else if trusted && request.URL.Path == sealed.Path {
			pads.ServeHTTP(w, request)
			return
		}
		refusal := connect.NewError(connect.CodeUnavailable, errors.New(r.Node.String()+" is recovering from a lost majority: "+r.Waiting()))
		_ = connect.NewErrorWriter().Write(w, request, refusal) // It fails only if the caller has gone.
	})
}

// standing describes a running node to one that is recovering.
func standing(ctx context.Context, mesh *live.Node, journal *server.Node) *historypb.StandResponse {
	own := restore.Standing(journal.Log(), journal.Topology())
	for _, id := range journal.Lanes() {
		if held := own.Lanes[uint32(id)]; held != nil {
			replica, _ := monitor.Ask[*reprisev1.LocalReplica](ctx, mesh, actor.LanePort(id), lane.Describe{})
			held.Leads = replica.GetLeader() == mesh.ID().String()
		}
	}
	return own
}

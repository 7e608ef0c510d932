package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/actor/live"
	"github.com/reprise-grid/reprise/internal/disk"
	"github.com/reprise-grid/reprise/internal/gateway"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journalnode"
	"github.com/reprise-grid/reprise/internal/pki"
)

func runJournal(ctx context.Context, o Options, credentials *pki.Credentials, fs disk.FS) error {
	settings := o.Cluster.LaneSettings()
	settings.AcceptLoss = o.AcceptLoss
	journal, err := journalnode.Open(journalnode.Config{
		ID: o.ID, Topology: o.Cluster.Topology(), Disk: fs, Lanes: settings, TelemetryBytes: o.Cluster.TelemetryMiB << 20,
	})
	if err != nil {
		return err
	}
	defer journal.Close()
	nodes := journal.Topology().Nodes
	at := slices.IndexFunc(nodes, func(n *journalpb.JournalNode) bool { return n.Id == uint32(o.ID) })
	if at < 0 {
		return fmt.Errorf("%s is not a journal node of this cluster", o.ID)
	}

	meshConfig := o.meshConfig(credentials)
	meshConfig.Listen = o.listenAddress(nodes[at].MeshAddress)
	mesh, err := live.Start(meshConfig)
	if err != nil {
		return err
	}
	defer mesh.Close()
	mesh.Spawn(actor.PortUsage, newMeter)
	mesh.Spawn(actor.PortMain, journal.Start)

	history, err := keeper.Start(keeper.Config{
		Self: o.ID, Dir: filepath.Join(o.DataDir, "history"), Journal: journal, Mesh: mesh, Log: o.Log,
		Archive: o.Cluster.ArchiveLocation(), KeepLocal: time.Duration(o.Cluster.KeepLocal),
		Client: &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.APIClient(), ForceAttemptHTTP2: true}},
	})
	if err != nil {
		return err
	}
	defer history.Close()

	bootstrap, err := pki.ParseTokenHash(o.Cluster.OperatorTokenHash)
	if err != nil {
		return fmt.Errorf("operator_token_hash: %w", err)
	}
	signingKey, err := o.Cluster.SigningKey()
	if err != nil {
		return err
	}
	api := gateway.Start(gateway.Config{
		Node: mesh, Topology: journal.Topology(), Bootstrap: bootstrap, SigningKey: signingKey, History: history.Source(),
		Problems: history.Problems, Log: o.Log,
	})
	defer api.Close()
	api.MountInternal(history.Handler())

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	failed := make(chan error, 1)
	go func() {
		failed <- serve(o, credentials, api, o.listenAddress(nodes[at].ApiAddress))
		stop(nil)
	}()
	err = wait(ctx, mesh)
	select {
	case err = <-failed:
	default:
	}
	return err
}

func serve(o Options, credentials *pki.Credentials, api *gateway.Gateway, address string) error {
	certificate, err := o.Cluster.APICertificate(o.ID)
	if err != nil {
		return err
	}
	tlsConfig, err := credentials.APIServer(certificate)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	o.Log.Info("serving", "api", address)
	return api.Serve(listener, tlsConfig)
}

func (o *Options) listenAddress(advertised string) string {
	if o.ListenHost == "" {
		return advertised
	}
	_, port, _ := net.SplitHostPort(advertised)
	return net.JoinHostPort(o.ListenHost, port)
}

package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/history"
	remote "github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/replay"
)

// handshakeWait keeps a stray connection from holding up the sites.
const handshakeWait = 5 * time.Second

// A site makes two connections, and begins each with a byte that says what it is for.
const (
	forProviders byte = iota
	forReplay
)

// siteIdentity is shown by both ends of a site's connection. No node has it, so only
// a holder of the authority's key can join a run. It is a journal node's, since only those may listen.
var siteIdentity = pki.Identity{Node: model.NodeOf(model.Journal, firstAgent)}

func (c *cluster) siteCredentials() (*pki.Credentials, error) {
	authority, err := c.Authority()
	if err != nil {
		return nil, fmt.Errorf("%w; every machine of the benchmark needs the cluster's ca.crt and ca.key", err)
	}
	return authority.Credentials(siteIdentity)
}

// awaitSites accepts that many sites. They stay connected until the cluster is closed.
func (c *cluster) awaitSites(ctx context.Context, address string, count int) error {
	credentials, err := c.siteCredentials()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, clusterWait)
	defer cancel()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	for len(c.sites) < count || len(c.replayers) < count {
		plain, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("%d of %d sites joined; run `reprise bench-site` on each: %w", len(c.sites), count, errors.Join(ctx.Err(), err))
		}
		var purpose [1]byte
		conn := tls.Server(plain, credentials.MeshServer())
		if !isSite(ctx, conn) {
			plain.Close()
		} else if _, err := io.ReadFull(conn, purpose[:]); err != nil {
			plain.Close()
		} else if purpose[0] == forReplay {
			c.replayers = append(c.replayers, conn)
		} else {
			c.sites = append(c.sites, conn)
		}
	}
	return nil
}

func isSite(ctx context.Context, conn *tls.Conn) bool {
	ctx, cancel := context.WithTimeout(ctx, handshakeWait)
	defer cancel()
	if conn.HandshakeContext(ctx) != nil {
		return false
	}
	peer, err := pki.Peer(new(conn.ConnectionState()))
	return err == nil && peer == siteIdentity
}

// ServeSite runs providers for the benchmark at an address, and then a share of its replay, until that run ends.
// dir holds the configuration of the cluster under test.
func ServeSite(ctx context.Context, dir, address string, progress io.Writer) (err error) {
	c, err := openCluster(ctx, &Options{Cluster: dir}, "")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.casualties(), c.close()) }()
	credentials, err := c.siteCredentials()
	if err != nil {
		return err
	}
	replaying, err := dialGenerator(ctx, credentials, address, forReplay)
	if err != nil {
		return err
	}
	defer replaying.Close()
	providing, err := dialGenerator(ctx, credentials, address, forProviders)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { providing.Close(); replaying.Close() })()
	var serving errgroup.Group
	serving.Go(func() error {
		return replay.ServeWorker(replaying, replaying, func(context.Context, []byte) (history.Source, error) { return c.history(), nil })
	})
	log := errorLog(progress)
	err = load.Serve(providing, func(provider string, driver agent.Driver) error { return c.addAgent(provider, driver, log) })
	return errors.Join(err, serving.Wait())
}

func dialGenerator(ctx context.Context, credentials *pki.Credentials, address string, purpose byte) (net.Conn, error) {
	dialer := tls.Dialer{Config: credentials.MeshClient(siteIdentity.Node)}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	for began := time.Now(); err != nil; conn, err = dialer.DialContext(ctx, "tcp", address) {
		if time.Since(began) > clusterWait || sleep(ctx, 4*statusPoll) != nil {
			return nil, fmt.Errorf("cannot reach the benchmark; run `reprise bench --sites N` at %s: %w", address, err)
		}
	}
	if _, err := conn.Write([]byte{purpose}); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

func (c *cluster) history() history.Source { return remote.Dial(c.api.HTTP(), c.api.Endpoints()) }

// replayMachines returns the sites, as a replay uses them.
func (c *cluster) replayMachines() (machines []replay.Machine) {
	for _, conn := range c.replayers {
		machines = append(machines, func(context.Context) (io.ReadWriteCloser, error) { return conn, nil })
	}
	return machines
}

func errorLog(progress io.Writer) *slog.Logger {
	return slog.New(slog.NewTextHandler(progress, &slog.HandlerOptions{Level: slog.LevelError}))
}

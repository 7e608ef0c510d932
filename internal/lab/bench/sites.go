package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/replay"
)

// handshakeWait keeps a stray connection from holding up the sites.
const handshakeWait = 5 * time.Second

// A site makes a connection for its providers, one for its usage, and a new one for each replay. It begins each with a byte that says what it is for.
const (
	forProviders byte = iota
	forReplay
	forUsage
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
	if c.listener, err = new(net.ListenConfig).Listen(ctx, "tcp", address); err != nil {
		return err
	}
	providing := make(chan io.ReadWriteCloser, count)
	c.replayers = make(chan io.ReadWriteCloser, count)
	go func() {
		for plain, err := c.listener.Accept(); err == nil; plain, err = c.listener.Accept() {
			var purpose [1]byte
			conn, joining := tls.Server(plain, credentials.MeshServer()), providing
			if !isSite(ctx, conn) {
				joining = nil
			} else if _, err := io.ReadFull(conn, purpose[:]); err != nil {
				joining = nil
			} else if purpose[0] == forReplay {
				joining = c.replayers
			} else if purpose[0] == forUsage {
				go c.siteUsages.follow(conn)
				continue
			}
			select {
			case joining <- conn:
			default:
				plain.Close()
			}
		}
	}()
	for len(c.sites) < count {
		site, err := awaitSite(ctx, providing)
		if err != nil {
			return fmt.Errorf("%d of %d sites joined; run `reprise bench-site` on each: %w", len(c.sites), count, err)
		}
		c.sites = append(c.sites, site)
	}
	return nil
}

func awaitSite(ctx context.Context, joining <-chan io.ReadWriteCloser) (io.ReadWriteCloser, error) {
	select {
	case conn := <-joining:
		return conn, nil
	case <-time.After(clusterWait):
		return nil, fmt.Errorf("no site came in %v", clusterWait)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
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
	providing, err := dialGenerator(ctx, credentials, address, forProviders)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { providing.Close() })()
	running, end := context.WithCancel(ctx)
	var serving errgroup.Group
	go func() {
		if conn, err := dialGenerator(running, credentials, address, forUsage); err == nil {
			tellUsage(running, conn)
		}
	}()
	serving.Go(func() error {
		for {
			replaying, err := dialGenerator(running, credentials, address, forReplay)
			if err == nil {
				stop := context.AfterFunc(running, func() { replaying.Close() })
				err = replay.ServeWorker(replaying, replaying, func(context.Context, []byte) (history.Source, error) { return c.history(), nil })
				stop()
				replaying.Close()
			}
			if sleep(running, statusPoll) != nil {
				return nil //nolint:nilerr // The run is over, which is what ended the connection.
			} else if err != nil {
				return err
			}
		}
	})
	log := errorLog(progress)
	err = load.Serve(providing, func(provider string, driver agent.Driver) error { return c.addAgent(provider, driver, log) })
	end()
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

func (c *cluster) history() history.Source { return operator.History(c.api) }

// replayMachines returns the sites, as a replay uses them.
func (c *cluster) replayMachines() []replay.Machine {
	return slices.Repeat([]replay.Machine{func(ctx context.Context) (io.ReadWriteCloser, error) { return awaitSite(ctx, c.replayers) }}, len(c.sites))
}

func errorLog(progress io.Writer) *slog.Logger {
	return slog.New(slog.NewTextHandler(progress, &slog.HandlerOptions{Level: slog.LevelError}))
}

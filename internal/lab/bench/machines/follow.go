package machines

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/bench"
	"github.com/reprise-grid/reprise/internal/node/local"
)

const (
	pollEvery = 100 * time.Millisecond
	// restartAfter is how long a node that has been killed stays down.
	restartAfter = 4 * time.Second
)

// follow is the part of every machine but the first.
func (m *machine) follow(ctx context.Context) error {
	first, err := m.checkIn(ctx)
	if err != nil {
		return err
	}
	defer first.Close()
	defer context.AfterFunc(ctx, func() { first.Close() })()
	n, err := first.read()
	if err != nil {
		return fmt.Errorf("machine 0 gave up; its log says why: %w", err)
	}
	if err = m.keep(n.Files); err == nil && m.plan.isSite(m.Index) {
		return m.serveSite(ctx, first)
	} else if err == nil {
		err = m.serveNodes(ctx, first)
	}
	if err != nil {
		_ = first.Encode(note{Failure: err.Error()}) // It may have hung up.
	}
	return err
}

func (m *machine) checkIn(ctx context.Context) (*line, error) {
	address := m.plan.address(0, checkInPort)
	m.say("checking in at %s", address)
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: answerWait / 4}, Config: m.trust}
	for began := time.Now(); ; time.Sleep(2 * pollEvery) {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			first := newLine(conn)
			return first, first.Encode(note{Machine: m.Index, Plan: m.plan})
		} else if ctx.Err() != nil || errors.Is(err, errOtherSecret) || time.Since(began) > patience {
			return nil, fmt.Errorf("cannot check in at machine 0: %w", err)
		}
	}
}

// keep fills the cluster's folder, whose logs go straight to the output folder.
func (m *machine) keep(files map[string][]byte) error {
	root, err := os.OpenRoot(m.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, content := range files {
		if err := errors.Join(root.MkdirAll(filepath.Dir(name), 0o700), root.WriteFile(name, content, 0o600)); err != nil {
			return err
		}
	}
	return root.Symlink(m.Out, "logs")
}

func (m *machine) serveSite(ctx context.Context, first *line) error {
	m.say("running providers")
	running, end := context.WithCancel(ctx)
	defer end()
	go func() {
		_, _ = first.read() // Nothing more comes.
		end()
	}()
	if err := bench.ServeSite(running, m.dir, m.plan.address(0, sitesPort), m.Bench.Progress); running.Err() == nil {
		return err
	}
	return context.Cause(ctx)
}

// serveNodes runs this machine's nodes until the checks are over, and its station of the floor until the run is.
func (m *machine) serveNodes(ctx context.Context, first *line) (err error) {
	cluster, err := local.Open(m.dir)
	if err != nil {
		return err
	}
	cluster.Binary, cluster.Apart = m.Bench.Binary, true
	cluster.Flags = func(id model.NodeID) []string {
		if id.Role() != model.Journal {
			return nil
		}
		return []string{"--listen", "0.0.0.0"}
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", everywhere(stationPort))
	if err != nil {
		return fmt.Errorf("%w; is an earlier run still going?", err)
	}
	ctx, end := context.WithCancel(ctx)
	var station errgroup.Group
	station.Go(func() error { return bench.ServeStation(ctx, m.dir, m.dir, listener) })
	defer func() {
		end()
		err = errors.Join(err, station.Wait())
	}()
	deaths, err := m.tend(cluster, first)
	if err = errors.Join(err, cluster.Stop()); err != nil {
		return err
	}
	m.say("stopped the nodes")
	if err := first.Encode(note{Deaths: deaths}); err != nil {
		return err
	}
	_, _ = first.read() // Nothing more comes.
	return nil
}

// tend starts the nodes, and again each that dies, until the checks are over.
func (m *machine) tend(cluster *local.Cluster, first *line) (deaths []string, _ error) {
	nodes := m.plan.nodes(m.Index)
	for _, id := range nodes {
		if err := m.start(cluster, id); err != nil {
			return nil, err
		}
	}
	if err := first.Encode(note{}); err != nil {
		return nil, err
	}
	over := make(chan error, 1)
	go func() {
		_, err := first.read()
		over <- err
	}()
	for diedAt := map[model.NodeID]time.Time{}; ; {
		select {
		case err := <-over:
			if err != nil {
				err = fmt.Errorf("the run ended early; the log of machine 0 says why: %w", err)
			}
			return deaths, err
		case <-time.After(pollEvery):
		}
		for _, id := range nodes {
			if at, down := diedAt[id]; !down && cluster.PID(id) == 0 {
				m.say("%s has stopped", id)
				diedAt[id], deaths = time.Now(), append(deaths, id.String())
			} else if down && time.Since(at) >= restartAfter {
				if delete(diedAt, id); m.start(cluster, id) != nil {
					m.say("%s does not start; its log says why", id)
				}
			}
		}
	}
}

// start leaves the node's process id in the output folder, for whoever wants to fail it.
func (m *machine) start(cluster *local.Cluster, id model.NodeID) error {
	if err := cluster.StartNode(id); err != nil {
		return err
	}
	m.say("started %s", id)
	return os.WriteFile(filepath.Join(m.Out, id.String()+".pid"), []byte(strconv.Itoa(cluster.PID(id))+"\n"), 0o644)
}

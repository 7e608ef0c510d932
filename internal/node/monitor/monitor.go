// Package monitor tells operators how a node is: as a status that it sends to
// the journal nodes, as Prometheus metrics, and as health checks. The answers to
// its status also keep the node's topology current, and tell it when it is removed.
package monitor

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/roll"
	"github.com/reprise-grid/reprise/internal/journal/upgrade"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

const (
	reportEvery = 2 * time.Second
	// retryEvery takes its place while nothing answers.
	retryEvery = 250 * time.Millisecond
	// silentAfter two lost reports and a little, a node counts as down.
	silentAfter = 2*reportEvery + time.Second
	// probeWait is how long the node's own actors have to answer.
	probeWait = 400 * time.Millisecond
)

// ErrRemoved stops a node that an operator has removed from the cluster.
var ErrRemoved = errors.New("this node has been removed from the cluster; its data folder and credentials can be deleted")

// Config connects a monitor to its node.
type Config struct {
	Mesh    *live.Node
	Members *access.Members
	// Seeds are journal nodes to try when none in the topology answers. The mesh knows their addresses.
	Seeds []model.NodeID
	// Hints are tried too, each at its own address, until a topology has come.
	Hints   []*journalpb.JournalNode
	Release string
	// Zone is the one that the node was started in, if any.
	Zone string
	// ClockID is as in the node's clock samples.
	ClockID uint64
	// Address is where the node serves Handler.
	Address string
	// Probe, if set, adds what the node's role knows, and clears Ready if it must. It returns how far the node's parts have come.
	Probe func(context.Context, *reprisev1.NodeStatus) []stall.Mark
	// Keys may be nil.
	Keys Keys
	// Roll is a journal node's.
	Roll *roll.Roll
	// OutOfTouch, if set, says why a node that has nothing wrong of its own cannot serve, or returns "".
	OutOfTouch func() string
	// Keep, if set, is given each newer topology. It must not block.
	Keep func(*journalpb.Topology)
}

// Keys is what keeps a node's credentials current.
type Keys interface {
	// Describe adds their state.
	Describe(*reprisev1.NodeStatus)
	// Offer is given a journal node's ca.crt. It does not block.
	Offer(authorities []byte)
}

// Monitor watches one node.
type Monitor struct {
	Config
	started  time.Time
	registry *prometheus.Registry
	// notedAt is when a journal node last answered, as the time since started, or 0.
	notedAt atomic.Int64
	board   stall.Board
}

// Start spawns the actor at PortMonitor, and reports until the node stops.
func Start(config Config) *Monitor {
	m := &Monitor{Config: config, started: time.Now(), registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collector{m}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.Mesh.Spawn(actor.PortMonitor, func(env actor.Env) actor.Actor {
		return &exchange{Monitor: m, env: env, heard: map[model.NodeID]heard{}}
	})
	go m.keepReporting()
	return m
}

func (m *Monitor) keepReporting() {
	for {
		m.Mesh.Post(m.local(actor.PortMonitor), report{m.Status(context.Background())})
		if !m.sleep(retryEvery) || m.answered() && !m.sleep(reportEvery-retryEvery) {
			return
		}
	}
}

// answered reports whether the last report got through. A journal node may have no peers, and polls them anyway.
func (m *Monitor) answered() bool {
	return m.Mesh.ID().Role() == model.Journal || m.notedWithin(2*retryEvery)
}

// sleep reports false if the node stops first.
func (m *Monitor) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-m.Mesh.Done():
		return false
	}
}

// Register adds metrics of the node's other parts.
func (m *Monitor) Register(more ...prometheus.Collector) { m.registry.MustRegister(more...) }

func (m *Monitor) local(port actor.Port) actor.Addr { return actor.Addr{Node: m.Mesh.ID(), Port: port} }

// hearsAll reports whether this node is a control replica, and so gets every report.
func (m *Monitor) hearsAll() bool {
	return slices.Contains(m.Members.Topology().Lanes[model.ControlLane].Replicas, uint32(m.Mesh.ID()))
}

func (m *Monitor) notedWithin(d time.Duration) bool {
	at := time.Duration(m.notedAt.Load())
	return at != 0 && time.Since(m.started)-at < d
}

// Status returns how the node is now.
func (m *Monitor) Status(ctx context.Context) *reprisev1.NodeStatus {
	status := &reprisev1.NodeStatus{
		Node: m.Mesh.ID().String(), Release: m.Release, Semantics: model.Semantics, StartedAt: timestamppb.New(m.started),
		Up: true, Ready: true, TopologyVersion: m.Members.Topology().Version, MetricsAddress: m.Address, Zone: m.Zone,
	}
	// The next key is read before the present one, so that a renewal's key shows as one or the other.
	if m.Keys != nil {
		m.Keys.Describe(status)
	}
	describeCredentials(status, m.Mesh.Credentials().Summary(), time.Now())
	status.Problems = append(status.Problems, outdatedProblems(status.Node, m.Mesh.Outdated())...)
	if m.Members.Unfinalized() {
		NotReady(status, upgrade.ErrUnfinalized.Error())
	}
	var marks []stall.Mark
	if m.Probe != nil {
		marks = m.Probe(ctx, status)
	} else if m.Mesh.ID().Role() == model.Agent {
		marks = m.probeAgent(ctx)
		status.Machine, _ = os.Hostname() // It is only shown.
	}
	for _, problem := range m.board.Problems(time.Since(m.started), marks...) {
		status.Problems = append(status.Problems, status.Node+": "+problem)
	}
	return status
}

func (m *Monitor) probeAgent(ctx context.Context) []stall.Mark {
	mark, answered := Ask[stall.Mark](ctx, m.Mesh, actor.PortMain, stall.Ask{})
	if !answered {
		mark = stall.Mark{What: "its work", Cause: "it is too busy to answer"}
	}
	return []stall.Mark{mark}
}

// ownView is Status, and the trouble of a node that is cut off, which it cannot report to others.
func (m *Monitor) ownView(ctx context.Context) *reprisev1.NodeStatus {
	status := m.Status(ctx)
	if m.Mesh.ID().Role() != model.Journal && !m.notedWithin(silentAfter) {
		NotReady(status, "no journal node answers; check the network, and that this node's certificate is the cluster's")
	} else if m.OutOfTouch != nil && status.Ready {
		if why := m.OutOfTouch(); why != "" {
			NotReady(status, why)
		}
	}
	return status
}

// NotReady adds a problem that keeps a node from doing its work.
func NotReady(status *reprisev1.NodeStatus, problem string) {
	status.Ready, status.Problems = false, append(status.Problems, status.Node+": "+problem)
}

// Ask puts a question to an actor of this node, and reports false if no answer of that type comes promptly.
func Ask[Answer any](ctx context.Context, mesh *live.Node, port actor.Port, question any) (Answer, bool) {
	ctx, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	msg, _ := mesh.Call(ctx, actor.Addr{Node: mesh.ID(), Port: port}, question) // An error leaves no answer.
	answer, ok := msg.(Answer)
	return answer, ok
}

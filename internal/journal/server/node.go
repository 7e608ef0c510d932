// Package server starts the actors of a journal node: the log's writer, a
// replica of each of its lanes, the grid if it holds the control lane, and the relay.
package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/replica"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Config describes a journal node.
type Config struct {
	ID model.NodeID
	// Topology founds a new cluster. Once the node has seen a later one, that is used.
	Topology *journalpb.Topology
	// Configured are the journal nodes that the configuration names, founders or not.
	Configured []model.NodeID
	Disk       disk.FS
	Lanes      lane.Settings
	Log        wal.Options
	// HostGrid spawns the actor at PortGrid, whenever the node comes to hold the control lane.
	HostGrid func(env actor.Env, fs disk.FS)
	// OnTopology, if set, is told of each topology that the node adopts. It must not block.
	OnTopology func(*journalpb.Topology)
	// Background, if set, saves those. Otherwise the node's actor does, as a simulation needs.
	Background *disk.Background
}

// Node is a journal node, as the rest of its process sees it. It implements history.Journal.
type Node struct {
	cfg Config
	log *wal.Log
	run atomic.Uint64
	// saved is the version of the topology on the disk.
	saved atomic.Uint64

	mu       sync.Mutex
	topology *journalpb.Topology
	lanes    []model.LaneID
	views    map[model.LaneID]*lane.View
}

// Open reads the node's disk. Spawning Start at PortMain then runs the node.
func Open(cfg Config) (*Node, error) {
	saved, err := LoadTopology(cfg.Disk)
	if err != nil {
		return nil, err
	}
	log, err := wal.Open(cfg.Disk, cfg.Log)
	if err != nil {
		return nil, fmt.Errorf("opening the journal: %w", err)
	}
	n := &Node{cfg: cfg, log: log, topology: cfg.Topology, views: map[model.LaneID]*lane.View{}}
	n.saved.Store(saved.GetVersion())
	if saved.GetVersion() > cfg.Topology.Version {
		n.topology = saved
	}
	return n, nil
}

// Close releases the log, once the node's actors have stopped.
func (n *Node) Close() error { return n.log.Close() }

// Log returns the node's log, for reading.
func (n *Node) Log() *wal.Log { return n.log }

// Topology returns the latest topology that the node knows.
func (n *Node) Topology() *journalpb.Topology {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.topology
}

// SavedVersion returns the version of the topology that a restart would find, or 0.
func (n *Node) SavedVersion() uint64 { return n.saved.Load() }

// Run tells this start of the node from every other. It is 0 until the node has started.
func (n *Node) Run() uint64 { return n.run.Load() }

// Stuck returns what an operator must do for the node's first lane that needs one to get a leader, if any does.
func (n *Node) Stuck() string {
	for _, id := range n.Lanes() {
		if reason := n.View(id).Stuck(); reason != "" {
			return fmt.Sprintf("lane %d: %s", id, reason)
		}
	}
	return ""
}

// AwaitsLost returns the advice for a lane that waits for a node which may be gone for good, or "".
func (n *Node) AwaitsLost(id model.LaneID) string {
	if advice := n.View(id).Stuck(); strings.Contains(advice, replica.LostCommand) {
		return advice
	}
	return ""
}

// Lanes lists the lanes that the node runs.
func (n *Node) Lanes() []model.LaneID {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.lanes)
}

// View returns what is known of a lane's replica here, which may not have started yet.
func (n *Node) View(id model.LaneID) *lane.View {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.views[id] == nil {
		n.views[id] = &lane.View{}
	}
	return n.views[id]
}

// Await blocks until the lane's entry at index is committed here, and returns the highest that is.
func (n *Node) Await(ctx context.Context, id model.LaneID, index uint64) (uint64, error) {
	return n.View(id).Await(ctx, index)
}

// First returns the index of the oldest entry that the node holds of a lane.
func (n *Node) First(id model.LaneID) uint64 { return n.log.First(id) }

// Entries returns the packed inputs of committed entries, from lo and below hi.
func (n *Node) Entries(id model.LaneID, lo, hi uint64, maxBytes int) ([][]byte, error) {
	entries, err := n.log.Entries(id, lo, hi, maxBytes)
	packed := make([][]byte, len(entries))
	for i := range entries {
		packed[i] = entries[i].Data
	}
	return packed, err
}

// Copies returns the telemetry ports of the nodes that are known to run a shard.
func (n *Node) Copies(id model.LaneID, shard int) []actor.Addr {
	nodes := []model.NodeID{n.cfg.ID}
	if id != model.ControlLane {
		nodes = n.View(id).Workers(shard)
	}
	addrs := make([]actor.Addr, len(nodes))
	for i, node := range nodes {
		addrs[i] = actor.Addr{Node: node, Port: actor.PortTelemetry}
	}
	return addrs
}

package monitor

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/cache"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// collector asks the node's actors at each scrape, so that they spend nothing on metrics in between.
type collector struct{ *Monitor }

// Describe sends nothing, which makes the collector unchecked: its lanes come and go.
func (collector) Describe(chan<- *prometheus.Desc) {}

// samples writes metrics that share labels.
type samples struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s samples) with(label string, value any) samples {
	labels := prometheus.Labels{label: fmt.Sprint(value)}
	for name, known := range s.labels {
		labels[name] = known
	}
	return samples{s.out, labels}
}

func (s samples) add(kind prometheus.ValueType, name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("reprise_"+name, help, nil, s.labels), kind, value)
}

func (s samples) gauge(name, help string, value uint64) {
	s.add(prometheus.GaugeValue, name, help, float64(value))
}

func (s samples) counter(name, help string, value uint64) {
	s.add(prometheus.CounterValue, name+"_total", help, float64(value))
}

func one(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

// Collect implements prometheus.Collector.
func (c collector) Collect(out chan<- prometheus.Metric) {
	ctx, role, s := context.Background(), c.Mesh.ID().Role(), samples{out: out}
	status, mesh := c.ownView(ctx), c.Mesh.Stats()
	s.with("node", status.Node).with("role", role).with("release", status.Release).gauge("node_info", "Names the node; always 1.", 1)
	s.gauge("semantics_supported", "The highest semantics version that this release runs.", uint64(status.Semantics))
	s.gauge("ready", "1 while /readyz passes.", one(status.Ready))
	s.gauge("problems", "How many problems the node reports of itself.", uint64(len(status.Problems)))
	s.gauge("topology_version", "The latest topology that the node knows.", status.TopologyVersion)
	s.counter("mesh_sent_bytes", "Bytes sent to other nodes.", mesh.BytesSent)
	s.counter("mesh_received_bytes", "Bytes received from other nodes.", mesh.BytesReceived)
	s.counter("mesh_sent_messages", "Messages sent to other nodes.", mesh.FramesSent)
	s.counter("mesh_received_messages", "Messages received from other nodes.", mesh.FramesReceived)
	s.counter("mesh_dropped_messages", "Messages that met a full queue or had no way to their node.", mesh.Dropped)
	if collectExpiry(s, status); c.hearsAll() {
		c.collectAgents(ctx, s)
		c.collectOutlook(ctx, s)
	}
	if role == model.Agent {
		return
	}
	s.gauge("disk_free_bytes", "Free space in the data folder.", status.DiskFreeBytes)
	if role == model.Runner {
		s.gauge("runner_scripts", "Scripts that the runner runs.", uint64(status.Scripts))
		return
	}
	if role == model.Worker {
		s.gauge("worker_copies", "Copies of shards that the worker runs.", uint64(status.Copies))
	} else {
		collectStages(out)
		s.gauge("disk_lasts_seconds", "How long the free space lasts at its recent rate of shrinking; 0 if it is not shrinking.", status.DiskLastsSeconds)
	}
	for _, replica := range status.Replicas {
		c.collectReplica(ctx, s.with("lane", replica.Lane), replica)
	}
	if role == model.Worker || c.hearsAll() {
		c.collectTelemetry(ctx, s)
	}
}

// collectAgents speaks for them, since nothing scrapes them.
func (c collector) collectAgents(ctx context.Context, s samples) {
	heard, _ := Ask[*meshpb.NodeStatuses](ctx, c.Mesh, actor.PortMonitor, getHeard{})
	for _, status := range heard.GetOthers() {
		if id, _ := model.ParseNode(status.Node); id.Role() == model.Agent && !c.Members.Removed(id) {
			s.with("agent", id).gauge("agent_up", "1 while an agent's reports reach this node.", one(status.Up))
			if status.Up && status.CredentialsExpireAt != nil {
				collectExpiry(s, status)
			}
		}
	}
}

func (c collector) collectTelemetry(ctx context.Context, s samples) {
	if stats, ok := Ask[cache.Stats](ctx, c.Mesh, actor.PortTelemetry, cache.GetStats{}); ok {
		s.counter("telemetry_written_blocks", "Blocks of records written to the cache.", uint64(stats.Written))
		s.counter("telemetry_dropped_blocks", "Blocks that the cache had no time or room for. Queries derive them again.", uint64(stats.Dropped))
		s.gauge("telemetry_cache_bytes", "The size of the cache on disk.", uint64(stats.DiskBytes))
	}
}

func (c collector) collectReplica(ctx context.Context, s samples, replica *reprisev1.LocalReplica) {
	leads, port := replica.Leader == c.Mesh.ID().String(), actor.LanePort(model.LaneID(replica.Lane))
	s.gauge("replica_leader", "1 if this replica leads its lane.", one(leads))
	s.gauge("replica_waiting", "1 while this replica may not vote or answer.", one(replica.Waiting != ""))
	s.gauge("replica_term", "Raft's term, which grows with each election.", replica.Term)
	s.gauge("replica_first_index", "The oldest entry on this disk.", replica.FirstIndex)
	s.gauge("replica_applied_index", "The newest committed entry on this disk.", replica.AppliedIndex)
	s.gauge("replica_archived_epoch", "The archive is known to hold the lane through this epoch.", replica.ArchivedEpoch)
	if lag := replica.ArchiveLagSeconds; lag != nil {
		s.gauge("replica_archive_lag_seconds", "How long the oldest segment that has yet to be found in the archive has been due; 0 without an archive.", *lag)
	}
	s.gauge("replica_awaits_lost", "1 while the lane waits for a node that is down, or for `reprise cluster lost`.", one(replica.AwaitsLost))
	if !leads {
		return
	}
	if lane, ok := Ask[*reprisev1.LaneStatus](ctx, c.Mesh, port, &meshpb.GetLaneStatus{}); ok {
		collectLane(s, lane)
	}
	if replica.Lane != uint32(model.ControlLane) {
		return
	}
	if sealed, ok := Ask[*meshpb.Sealed](ctx, c.Mesh, port, &meshpb.GetSealed{}); ok {
		s.labels = nil
		s.gauge("sealed_epoch", "The latest epoch.", sealed.Epoch)
		s.gauge("verified_epoch", "Hashes of the whole grid are saved through this epoch.", sealed.ChainedEpoch)
		s.gauge("semantics_in_force", "The semantics version that seals carry.", uint64(max(sealed.Topology.GetSemantics(), 1)))
		s.gauge("wrong_clocks", "How many nodes' clocks are more than a second from logical time.", uint64(len(sealed.WrongClocks)))
		for _, clock := range sealed.WrongClocks {
			s.with("clock", model.NodeID(clock.Node)).add(prometheus.GaugeValue, "wrong_clock_ahead_seconds",
				"How far such a clock is ahead of logical time.", time.Duration(clock.Ahead).Seconds())
		}
	}
}

func collectLane(s samples, lane *reprisev1.LaneStatus) {
	s.gauge("lane_epoch", "The lane's latest seal or marker.", lane.Epoch)
	s.gauge("lane_verified_epoch", "Two copies of every shard agree through this epoch.", lane.VerifiedEpoch)
	s.gauge("lane_checkpoint_epoch", "Every shard has a checkpoint at this epoch or later.", lane.CheckpointEpoch)
	s.counter("lane_inputs", "Results, client messages and control inputs since the lane began.", lane.Inputs)
	s.counter("lane_crossings", "Crossings stamped since the lane began.", lane.Crossings)
	s.counter("lane_bytes", "Bytes journaled since the lane began.", lane.Bytes)
	for _, peer := range lane.Replicas {
		of := s.with("replica", peer.Node)
		of.gauge("lane_replica_lag_entries", "How far a replica is behind the leader.", peer.Lag)
		of.gauge("lane_replica_healthy", "1 while a replica is current and keeps up.", one(peer.Healthy))
	}
	for _, shard := range lane.Shards {
		of := s.with("shard", shard.Shard)
		of.gauge("shard_copies", "How many workers run the shard.", uint64(len(shard.Workers)))
		of.gauge("shard_quarantined", "1 while its copies disagree and no third has decided.", one(shard.Quarantined))
		of.add(prometheus.GaugeValue, "shard_cores", "Cores that one copy uses.", float64(shard.Millicores)/1000)
	}
}

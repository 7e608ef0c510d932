package actor

import "github.com/reprise-grid/reprise/internal/core/model"

// Port names an actor within its node. The numbers are part of the wire protocol.
type Port uint32

// The fixed ports.
const (
	// PortMain is a journal node's relay, a worker's manager, or an agent.
	PortMain Port = iota + 1
	// PortLog writes a journal node's log.
	PortLog
	// PortGrid runs the grid on a control replica.
	PortGrid
	// PortTelemetry stores a node's record blocks.
	PortTelemetry
	// PortGateway carries the API's requests.
	PortGateway
	// PortTelemetryDisk writes and reads the record blocks that have left memory.
	PortTelemetryDisk
	// PortUsage reports the processor time and memory of a node's process.
	PortUsage
	// PortMonitor sends a node's status to journal nodes, and on those, collects it.
	PortMonitor
	// PortLogSpare prepares the next segment of a journal node's log.
	PortLogSpare
	// PortWitness remembers how far the lanes have got, on journal nodes and workers.
	PortWitness
	// PortOperators shares what a journal node remembers of the operators' tokens.
	PortOperators

	// PortTemporary is the first of the ports that a runtime hands out for single requests.
	PortTemporary Port = 1 << 31

	lanePorts   Port = 1 << 16
	readerPorts Port = 2 << 16
	shardPorts  Port = 3 << 16
	tapPorts    Port = 4 << 16
	packsPorts  Port = 8 << 16
	uploadPorts Port = 9 << 16
)

// LanePort is where a journal node runs its replica of a lane.
func LanePort(lane model.LaneID) Port { return lanePorts + Port(lane) }

// ReaderPort is where a journal node serves a lane's older entries.
func ReaderPort(lane model.LaneID) Port { return readerPorts + Port(lane) }

// TapPort is where a worker takes a lane's feed for all its copies.
func TapPort(lane model.LaneID) Port { return tapPorts + Port(lane) }

// ShardPort is where a worker runs its copy of a shard.
func ShardPort(lane model.LaneID, shard int) Port {
	return shardPorts + Port(lane)*model.ShardsPerLane + Port(shard)
}

// PacksPort is where a journal node keeps the bytes of a lane's checkpoints.
func PacksPort(lane model.LaneID) Port { return packsPorts + Port(lane) }

// UploadPort is where a node cuts up and serves a checkpoint of its copy of a shard.
func UploadPort(lane model.LaneID, shard int) Port {
	return uploadPorts + Port(lane)*model.ShardsPerLane + Port(shard)
}

// Lane returns the lane whose LanePort this is.
func (p Port) Lane() (model.LaneID, bool) {
	return model.LaneID(p - lanePorts), p >= lanePorts && p <= lanePorts+model.MaxLanes
}

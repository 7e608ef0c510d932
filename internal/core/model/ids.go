package model

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Epoch is logical time. Epoch 0 is the empty grid before the first seal.
type Epoch uint64

// Time is nanoseconds since 1970 UTC.
type Time int64

// JobID numbers submissions in rising order, from 1. It skips some.
type JobID uint64

// MaxJob is the highest id that fits into a CellID. A float64 holds it exactly.
const MaxJob JobID = 1<<(64-laneBits-partBits) - 1

// LaneID names one Raft group.
type LaneID uint16

const (
	// ControlLane holds the grid's inputs and the seals. Data lanes count from 1.
	ControlLane LaneID = 0
	// MaxLanes is the most data lanes that a cluster can have.
	MaxLanes = 1<<laneBits - 1
	// MaxParts is the most cells that a job can be split into.
	MaxParts = 256
	// MaxTogether is the most devices that one call can book for the same time.
	MaxTogether = 16
	// ShardsPerLane is how many groups a data lane's cells are placed and checkpointed in.
	ShardsPerLane = 16

	laneBits = 10
	partBits = 8
)

// Shards returns how many shards the lane has. The grid is the control lane's only one.
func (l LaneID) Shards() int {
	if l == ControlLane {
		return 1
	}
	return ShardsPerLane
}

// CellID names one part of one job. It includes the lane, so that an input is
// routed without a lookup.
type CellID uint64

// Grid stands for the grid wherever a cell is expected.
const Grid CellID = 0

// CellOf returns the cell of a part of a job that was admitted when the
// cluster had that many data lanes.
func CellOf(job JobID, part, lanes int) CellID {
	lane := 1 + (uint64(job)+uint64(part))%uint64(lanes)
	return CellID(uint64(job)<<(laneBits+partBits) | uint64(part)<<laneBits | lane)
}

// Job returns the job that the cell is a part of.
func (c CellID) Job() JobID { return JobID(c >> (laneBits + partBits)) }

// Part returns which part of its job the cell is.
func (c CellID) Part() int { return int(c>>laneBits) & (MaxParts - 1) }

// Lane returns the lane that holds the cell's inputs.
func (c CellID) Lane() LaneID { return LaneID(c & MaxLanes) }

// Shard returns the cell's shard within its lane. Parts that share a lane tend to differ.
func (c CellID) Shard() int {
	scattered := uint64(c.Job()) * 0x9e3779b97f4a7c15 >> 40
	part := uint64(c.Part())
	return int((scattered + part + part/4 + part/16) % ShardsPerLane)
}

func (c CellID) String() string {
	if c == Grid {
		return "grid"
	}
	return fmt.Sprintf("job %d part %d", c.Job(), c.Part())
}

// Role is what a node does.
type Role uint8

// The roles of a node.
const (
	Journal Role = iota + 1
	Worker
	Agent
	Runner
)

var roleNames = []string{"none", "journal", "worker", "agent", "runner"}

func (r Role) String() string {
	if int(r) >= len(roleNames) {
		return roleNames[0]
	}
	return roleNames[r]
}

// NodeID names a node: a role and a number from 1. A node's certificate states it.
type NodeID uint32

const nodeNumberBits = 24

// NodeOf returns the id of a role's node with that number.
func NodeOf(role Role, number int) NodeID { return NodeID(role)<<nodeNumberBits | NodeID(number) }

// ParseNode reads a name such as "worker-3".
func ParseNode(name string) (NodeID, error) {
	roleName, digits, _ := strings.Cut(name, "-")
	role := slices.Index(roleNames, roleName)
	number, err := strconv.ParseUint(digits, 10, nodeNumberBits)
	if role < 1 || err != nil || number == 0 {
		return 0, fmt.Errorf("%q is not a node name; use journal-N, worker-N, agent-N or runner-N, with N from 1", name)
	}
	return NodeOf(Role(role), int(number)), nil
}

// Role returns what the node does.
func (n NodeID) Role() Role { return Role(n >> nodeNumberBits) }

// Number returns the node's number within its role.
func (n NodeID) Number() int { return int(n & (1<<nodeNumberBits - 1)) }

func (n NodeID) String() string { return fmt.Sprintf("%s-%d", n.Role(), n.Number()) }

// SourceOf returns the source id of one incarnation of a node. Lanes accept
// it only from that node.
func SourceOf(node NodeID, nonce uint32) uint64 { return uint64(node)<<32 | uint64(nonce) }

// SourceNode returns the node behind a source made by SourceOf.
func SourceNode(source uint64) NodeID { return NodeID(source >> 32) }

// AgentAddress is where cells send an agent's commands and replies.
func AgentAddress(agent NodeID) uint64 { return uint64(agent) }

// SessionAddress turns a hash of a client's name and session into the source of
// its messages and the address of its replies. It is positive as an int64, and
// differs from every agent's address.
func SessionAddress(hash uint64) uint64 { return hash>>2 | 1<<62 }

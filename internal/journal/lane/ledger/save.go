package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The versions of the layouts of journalpb.LaneState and journalpb.Topology.
const (
	stateFormat    = 1
	topologyFormat = 1
)

// CheckTopology refuses a topology that only a later release can follow.
func CheckTopology(t *journalpb.Topology) error {
	_, err := rules.For(t.GetSemantics())
	return cmp.Or(model.Later("the topology has format", uint64(t.GetFormat()), topologyFormat), err)
}

// Save returns the ledger as an encoded journalpb.LaneState.
func (l *Ledger) Save() []byte { return l.Streams.saveInto(l.stateButStreams()) }

// SaveLater returns a function that gives what Save does now. Any goroutine may call that, and so do most of the work.
func (l *Ledger) SaveLater() func() []byte {
	state, streams := proto.CloneOf(l.stateButStreams()), l.Streams.Clone()
	return func() []byte { return streams.saveInto(state) }
}

func (s *Streams) saveInto(state *journalpb.LaneState) []byte {
	state.Streams, state.CellAgents = s.save(), s.agents.save()
	return model.Marshal(state)
}

func (l *Ledger) stateButStreams() *journalpb.LaneState {
	state := &journalpb.LaneState{
		Format: stateFormat, States: slices.Concat(l.States...), Undecided: uint64(l.Undecided),
		Index: l.Index, VerifiedEpoch: uint64(l.Verified), DeliveredEpoch: uint64(l.Delivered),
		LaneDigests: model.JoinHashes(l.Unchained), Balances: l.balances, Uploads: l.uploads, Divergences: l.Divergences,
		Inputs: l.Inputs, Crossings: l.Crossings, Bytes: l.Bytes, CarriedBytes: l.CarriedBytes,
		Topology: l.Topology, ChainedEpoch: uint64(l.Chained), Hash: l.Hash[:], CheckpointTime: int64(l.CheckpointTime),
		ReceiptsIndex: l.audits.last, Audits: l.audits.save(),
	}
	if l.shedThrough > l.Seal.Chained {
		state.BalancesAfter = uint64(l.shedThrough)
	}
	if l.Seal.Epoch > 0 {
		seal := l.Seal.Input(model.KindSeal)
		state.Seal = seal.Append(nil)
	}
	for shard, c := range l.Checkpoints {
		if c != nil {
			state.Checkpoints = append(state.Checkpoints, c)
		}
		if lasting := l.Lasting[shard]; lasting != nil && lasting != c {
			state.Lasting = append(state.Lasting, lasting)
		}
	}
	return state
}

// Load reads what Save returned.
func Load(lane model.LaneID, saved []byte) (*Ledger, error) {
	var state journalpb.LaneState
	if err := proto.Unmarshal(saved, &state); err != nil {
		return nil, fmt.Errorf("state of lane %d: %w", lane, err)
	}
	l := New(lane)
	err := cmp.Or(model.Later("it has format", uint64(state.Format), stateFormat), CheckTopology(state.Topology), l.addStates(state.States))
	if err != nil {
		return nil, fmt.Errorf("state of lane %d: %w", lane, err)
	}
	for in := range model.Inputs(state.Seal) {
		if l.Seal, err = in.Seal(); err != nil {
			return nil, fmt.Errorf("state of lane %d: %w", lane, err)
		}
	}
	for _, c := range slices.Concat(state.Lasting, state.Checkpoints) {
		if int(c.Shard) >= len(l.Checkpoints) {
			return nil, fmt.Errorf("state of lane %d names shard %d, which does not exist", lane, c.Shard)
		}
		l.setCheckpoint(c)
	}
	l.Index, l.Streams, l.Undecided = state.Index, loadStreams(&state, l.Seal), model.CellID(state.Undecided)
	l.Verified, l.Unchained = model.Epoch(state.VerifiedEpoch), model.SplitHashes(state.LaneDigests)
	l.balances, l.uploads, l.Divergences = state.Balances, state.Uploads, state.Divergences
	l.Inputs, l.Crossings, l.Bytes, l.CarriedBytes = state.Inputs, state.Crossings, state.Bytes, state.CarriedBytes
	l.Topology, l.Chained, l.CheckpointTime = state.Topology, model.Epoch(state.ChainedEpoch), model.Time(state.CheckpointTime)
	l.audits, l.Delivered = loadAudits(&state), model.Epoch(state.DeliveredEpoch)
	l.shedThrough = model.Epoch(state.BalancesAfter)
	copy(l.Hash[:], state.Hash)
	return l, nil
}

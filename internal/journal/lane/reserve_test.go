package lane

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// fullLane starts a control lane of one replica, whose disk is just under a reserve of 16 MiB. Its ration is 1 MiB.
func fullLane(t *testing.T) (sim *simnet.Sim, grid actor.Env, lane *Lane) {
	t.Helper()
	const reserveBytes = 16 << 20
	self := model.NodeOf(model.Journal, 1)
	config := &journalpb.LaneConfig{Replicas: []uint32{uint32(self)}, Founders: []uint32{uint32(self)}}
	topology := &journalpb.Topology{Version: 1, Nodes: []*journalpb.JournalNode{{Id: uint32(self)}}, Lanes: []*journalpb.LaneConfig{config, config}}
	sim = simnet.New(1)
	sim.Add(self, func(n *simnet.Node) {
		n.Disk().SetCapacity(reserveBytes - 1)
		log, err := wal.Open(n.Disk(), wal.Options{ReserveBytes: reserveBytes})
		if err != nil {
			t.Fatal(err)
		}
		n.Spawn(actor.PortGrid, func(env actor.Env) actor.Actor {
			grid = env
			wal.Start(env, log)
			env.Spawn(actor.LanePort(0), func(env actor.Env) actor.Actor {
				lane = New(env, Config{Topology: topology, Log: log, Disk: n.Disk(), View: new(View), Elder: true})
				return lane
			})
			return &markerHost{env: env}
		})
	}).Start()
	sim.Run(5 * time.Second)
	return sim, grid, lane
}

// offerCheckpoint offers an agreed checkpoint of one chunk, and reports whether the lane took it.
func offerCheckpoint(sim *simnet.Sim, grid actor.Env, lane *Lane, epoch uint32, stateBytes int) bool {
	self := model.NodeOf(model.Journal, 1)
	chunk := &journalpb.Chunk{Epoch: uint64(epoch), Total: 1, Data: make([]byte, stateBytes), Digest: 7}
	lane.log.Ledger.States[0] = []*journalpb.StateDigest{{Epoch: chunk.Epoch, Digest: chunk.Digest, Whole: true}}
	in := model.Input{Kind: model.KindChunk, Cell: model.Grid, Source: model.SourceOf(self, epoch), Seq: 1, Body: model.Marshal(chunk)}
	grid.Send(actor.Addr{Node: self, Port: actor.LanePort(0)}, &meshpb.Offer{Id: uint64(epoch), Inputs: in.Append(nil)})
	sim.Run(time.Second)
	return lane.log.Ledger.CheckpointEpoch() == model.Epoch(epoch)
}

func TestAFullLaneTakesACancellationWithTheLongestAuthor(t *testing.T) {
	sim, grid, lane := fullLane(t)
	self, name := model.NodeOf(model.Journal, 1), strings.Repeat("n", 255)
	author := &reprisev1.Author{User: name, Operator: true, TokenId: strings.Repeat("f", 64), ActingFor: name}
	for _, control := range []*journalpb.Control{
		{Kind: &journalpb.Control_Finish{Finish: math.MaxUint64}, Author: author},
		{Kind: &journalpb.Control_Cancel{Cancel: math.MaxUint64}, Author: author},
	} {
		in := model.Input{Kind: model.KindControl, Source: model.SourceOf(self, 0), Body: model.Marshal(control)}
		grid.Send(actor.Addr{Node: self, Port: actor.LanePort(0)}, &meshpb.Offer{Id: 1, Inputs: in.Append(nil)})
		sim.Run(time.Second)
		if draining := lane.leader.duties.Desk().Draining(); draining != (control.GetCancel() != 0) || lane.log.Raft.Writable() {
			t.Errorf("after %T, the reserve is open: %v; the disk has room: %v", control.Kind, draining, lane.log.Raft.Writable())
		}
	}
}

func TestAFullLaneTakesARationOfCheckpointsForEachCompaction(t *testing.T) {
	const stateBytes = 300 << 10 // Three fit in a ration.
	sim, grid, lane := fullLane(t)
	to, epoch := actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.LanePort(0)}, uint32(0)
	for round := range 2 {
		for i := range 6 {
			epoch++
			if taken := offerCheckpoint(sim, grid, lane, epoch, stateBytes); taken != (i < 3) || lane.log.Raft.Writable() {
				t.Fatalf("after %d compactions, checkpoint %d is taken: %v; the disk has room: %v", round, i, taken, lane.log.Raft.Writable())
			}
		}
		grid.Send(to, Compact{Index: lane.log.Ledger.Index, State: lane.log.Ledger.Save()})
		sim.Run(time.Second)
	}
}

func TestAFullLaneTakesACheckpointThatIsLargerThanItsRation(t *testing.T) {
	sim, grid, lane := fullLane(t)
	if offerCheckpoint(sim, grid, lane, 1, 1<<20+1) {
		t.Fatal("it used its reserve although nothing can be compacted while the archive is behind")
	}
	if lane.log.Store.SetArchived(true); !offerCheckpoint(sim, grid, lane, 1, 1<<20+1) {
		t.Fatal("the full lane has no checkpoint to compact behind, though its reserve has room for one")
	}
}

func TestALaneThatKeepsRoomForACheckpointTakesWhatItsCellsSend(t *testing.T) {
	sim, grid, lane := fullLane(t)
	self := model.NodeOf(model.Journal, 1)
	offer := func(in model.Input) {
		grid.Send(actor.Addr{Node: self, Port: actor.LanePort(0)}, &meshpb.Offer{Id: 1, Inputs: in.Append(nil)})
		sim.Run(time.Second)
	}
	sim.Node(self).Disk().SetCapacity(32 << 20)
	lane.log.Store.SetUnsaved(1 << 30)
	sim.Run(time.Second)
	before := lane.log.Ledger.Inputs
	offer(model.Input{Kind: model.KindControl, Source: model.SourceOf(self, 0), Body: model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: 1}})})
	body := model.Marshal(new(journalpb.Requests{Requests: []*journalpb.Request{{Kind: &journalpb.Request_Ended{Ended: new(journalpb.Ended)}}}}))
	offer(model.Input{Kind: model.KindCrossing, Source: uint64(model.CellOf(1, 0, 1)), Seq: 1, Epoch: lane.log.Ledger.Seal.Epoch, Check: model.Checksum(body), Body: body})
	if books := lane.log.Ledger; books.Inputs != before || books.Crossings != 1 {
		t.Errorf("it has taken %d inputs of users, and %d crossings", books.Inputs-before, books.Crossings)
	}
}

func TestAFullLaneTakesTheCrossingsThatItsCheckpointWaitsFor(t *testing.T) {
	sim, grid, lane := fullLane(t)
	self := model.NodeOf(model.Journal, 1)
	to := actor.Addr{Node: self, Port: actor.LanePort(0)}
	body := model.Marshal(new(journalpb.Requests{Requests: []*journalpb.Request{{Kind: &journalpb.Request_Ended{Ended: new(journalpb.Ended)}}}}))
	taken := func() bool {
		sim.Run(time.Second)
		books := lane.log.Ledger
		seq := books.Crossings + 1
		in := model.Input{Kind: model.KindCrossing, Source: uint64(model.CellOf(1, 0, 1)), Seq: seq, Epoch: books.Seal.Epoch, Check: model.Checksum(body), Body: body}
		grid.Send(to, &meshpb.Offer{Id: seq, Inputs: in.Append(nil)})
		sim.Run(time.Second)
		return lane.log.Ledger.Crossings == seq
	}
	if lane.log.Store.SetArchived(true); taken() {
		t.Error("it used its reserve although no checkpoint waits")
	}
	if grid.Send(to, &meshpb.TakeCheckpoint{}); !taken() {
		t.Error("it refuses a crossing, without which the checkpoint that would free it is never stored")
	}
	if lane.log.Store.SetArchived(false); taken() {
		t.Error("it used its reserve although nothing can be compacted while the archive is behind")
	}
	sim.Node(self).Disk().SetCapacity(7 << 20)
	if lane.log.Store.SetArchived(true); taken() {
		t.Error("it used the half of its reserve that is for the checkpoint itself")
	}
}

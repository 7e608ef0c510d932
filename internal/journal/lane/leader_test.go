package lane

import (
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// markerHost stands for a grid that has only those markers, from epoch 1.
type markerHost struct {
	env     actor.Env
	markers []model.Seal
}

func (h *markerHost) Receive(from actor.Addr, msg any) {
	if watch, ok := msg.(*meshpb.WatchMarkers); ok && watch.After < uint64(len(h.markers)) {
		marker := h.markers[watch.After].Input(model.KindMarker)
		h.env.Send(from, &meshpb.Markers{First: watch.After + 1, Entries: [][]byte{s2.EncodeSnappy(nil, marker.Append(nil))}})
	}
}

func (*markerHost) Flush() {}

func TestALeaderSavesNothingThatItsLedgerWouldRefuse(t *testing.T) {
	self := model.NodeOf(model.Journal, 1)
	config := &journalpb.LaneConfig{Replicas: []uint32{uint32(self)}, Founders: []uint32{uint32(self)}}
	topology := &journalpb.Topology{Version: 1, Nodes: []*journalpb.JournalNode{{Id: uint32(self)}}, Lanes: []*journalpb.LaneConfig{config, config}}
	marker := func(epoch, chained model.Epoch) model.Seal {
		return model.Seal{Epoch: epoch, Time: model.Time(epoch), Lanes: 1, Semantics: 2, Chained: chained}
	}
	var lane *Lane
	sim := simnet.New(1)
	node := sim.Add(self, func(n *simnet.Node) {
		log, err := wal.Open(n.Disk(), wal.Options{ReserveBytes: 1})
		if err != nil {
			t.Fatal(err)
		}
		n.Spawn(actor.PortGrid, func(env actor.Env) actor.Actor {
			wal.Start(env, log)
			env.Spawn(actor.LanePort(1), func(env actor.Env) actor.Actor {
				lane = New(env, Config{ID: 1, Topology: topology, Log: log, Disk: n.Disk(), View: new(View), Elder: true})
				return lane
			})
			// The third is of a history in which fewer epochs were hashed.
			return &markerHost{env, []model.Seal{marker(1, 0), marker(2, 1), marker(3, 0)}}
		})
	})
	node.Start()
	sim.Run(5 * time.Second)
	if err := node.Err(); err != nil || lane.log.Ledger.Seal.Epoch != 2 {
		t.Fatalf("the lane is at epoch %d, and its node's error is: %v", lane.log.Ledger.Seal.Epoch, err)
	}
	if problem := lane.waiting(); !strings.Contains(problem, "hashes reach epoch 0, after they reached 1") {
		t.Fatalf("its problem is %q", problem)
	}
}

package lane

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func TestOneDenialOfAStampOutweighsAnyVouching(t *testing.T) {
	const stamp = journalpb.WrongSend_KIND_CROSSING
	d := docket{asked: []receipt{{cell: 1, kind: stamp}, {cell: 2, kind: stamp}, {cell: 3, kind: stamp}, {cell: 4}}}
	wrong := d.judge(&meshpb.Audited{Unknown: []uint32{2}})
	wrong = append(wrong, d.judge(&meshpb.Audited{Denied: []uint32{0}, Unknown: []uint32{1, 2}})...)
	for len(d.asked) > 0 {
		wrong = append(wrong, d.judge(&meshpb.Audited{Unknown: []uint32{0, 1}})...)
	}
	if len(wrong) != 2 || wrong[0].Cell != 1 || wrong[0].Unchecked || wrong[1].Cell != 3 || !wrong[1].Unchecked {
		t.Errorf("want cell 1 accused and cell 3 unchecked, got %v", wrong)
	}
}

func TestTheRefereeIsAskedOnlyWhatNoCopyHasVouchedFor(t *testing.T) {
	const stamp = journalpb.WrongSend_KIND_CROSSING
	d := docket{asked: []receipt{{cell: 1, kind: stamp}, {cell: 2}, {cell: 3, kind: stamp}, {cell: 4, kind: stamp}, {cell: 5}}}
	wrong := d.judge(&meshpb.Audited{Unknown: []uint32{0, 1, 2}})
	for d.doubts < maxDoubts {
		wrong = append(wrong, d.judge(&meshpb.Audited{Unknown: []uint32{0, 1, 2, 3}})...)
	}
	if len(wrong) > 0 || len(d.asked) != 3 {
		t.Fatalf("the copies accuse %v, and leave %v", wrong, d.asked)
	}
	wrong = d.judge(&meshpb.Audited{Denied: []uint32{1}, Unknown: []uint32{2}})
	if len(wrong) != 2 || wrong[0].Cell != 2 || wrong[0].Unchecked || wrong[1].Cell != 3 || !wrong[1].Unchecked || len(d.asked) > 0 {
		t.Errorf("want cell 2 accused and cell 3 unchecked, got %v, and %v left", wrong, d.asked)
	}
}

func TestReceiptsThatFindNoRoomAreReadFromTheLogLater(t *testing.T) {
	const offers = maxReceipts/offeredReceipts + 2
	self := model.NodeOf(model.Journal, 1)
	config := &journalpb.LaneConfig{Replicas: []uint32{uint32(self)}, Founders: []uint32{uint32(self)}}
	topology := &journalpb.Topology{Version: 1, Nodes: []*journalpb.JournalNode{{Id: uint32(self)}}, Lanes: []*journalpb.LaneConfig{config, config}}
	var lane *Lane
	var grid actor.Env
	sim := simnet.New(1)
	sim.Add(self, func(n *simnet.Node) {
		log, err := wal.Open(n.Disk(), wal.Options{ReserveBytes: 1})
		if err != nil {
			t.Fatal(err)
		}
		n.Spawn(actor.PortGrid, func(env actor.Env) actor.Actor {
			grid = env
			wal.Start(env, log)
			env.Spawn(actor.LanePort(1), func(env actor.Env) actor.Actor {
				lane = New(env, Config{ID: 1, Topology: topology, Log: log, Disk: n.Disk(), View: new(View), Elder: true})
				return lane
			})
			return &markerHost{env, []model.Seal{{Epoch: 1, Time: 1, Lanes: 1, Semantics: 3}}}
		})
	}).Start()
	sim.Run(5 * time.Second)
	for offer := range uint64(offers) {
		receipts := new(journalpb.Receipts)
		for i := range uint64(offeredReceipts) {
			appendReceipt(receipts, uint64(model.CellOf(1, 0, 1)), 1, offer*offeredReceipts+i, false)
		}
		grid.Send(actor.Addr{Node: self, Port: actor.LanePort(1)}, &meshpb.SaveReceipts{Receipts: receipts})
		sim.Run(100 * time.Millisecond)
	}
	// Each round stands for an audit of all that waits.
	audited := map[uint64]bool{}
	for round := range 2 {
		for _, d := range lane.checks.dockets {
			if len(d.waiting) > maxReceipts {
				t.Errorf("in round %d, %d receipts are in memory", round, len(d.waiting))
			}
			for _, r := range d.waiting {
				audited[r.mark] = true
			}
			d.waiting = nil
		}
		sim.Run(time.Second)
	}
	if len(audited) != offers*offeredReceipts {
		t.Errorf("%d of %d receipts came up for audit", len(audited), offers*offeredReceipts)
	}
}

package clock

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

// Devices may have run the windows after the last seal that a recovery has kept.
func TestAStartAfterARecoveryPassesOverBookedWindows(t *testing.T) {
	seal := model.Seal{Epoch: 1, Time: trueStart - model.Time(time.Hour), Lanes: 1, Semantics: model.Semantics}
	sealed, lane := seal.Input(model.KindSeal), &journalpb.LaneConfig{Replicas: []uint32{uint32(model.NodeOf(model.Journal, 1))}}
	topology := &journalpb.Topology{Version: 2, Nodes: []*journalpb.JournalNode{{Id: lane.Replicas[0]}}, Lanes: []*journalpb.LaneConfig{lane, lane}}
	lane.Founders = lane.Replicas
	books := ledger.New(model.ControlLane)
	for i, in := range []model.Input{sealed, {Kind: model.KindTopology, Body: model.Marshal(topology)}} {
		if err := books.Apply(uint64(i+1), in.Append(nil)); err != nil {
			t.Fatal(err)
		}
		c := NewKeeper(&logbook.Log{Ledger: books}, 0).Lead()
		c.calendar.FirstWindow = FirstWindow{Epoch: seal.Epoch, Start: seal.Time}
		wall := c.consultCalendar(seal, wallTime{own: trueStart, known: true, least: trueStart, most: trueStart}, time.Second)
		now, _ := c.helm.steer(wall, seal.Time, time.Second)
		if recovered := in.Kind == model.KindTopology; now == trueStart != recovered {
			t.Errorf("recovered is %t, and it starts %v behind its clocks", recovered, time.Duration(trueStart-now))
		}
	}
}

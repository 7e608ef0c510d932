package admission

import (
	"errors"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// CheckRun returns why its lane would refuse some crossing that a copy of another has vouched for, or nil.
func CheckRun(from model.LaneID, run *gate.Run) error {
	for i, body := range run.Bodies {
		var in model.Input
		n, err := in.Read(body)
		if err != nil || n != len(body) || in.Kind != model.KindCrossing || model.CellID(in.Source) != run.Cell ||
			run.Cell.Lane() != from || in.Seq != run.First+uint64(i) {
			return errors.New("a crossing is not the one that its copy names")
		}
		if err := WellFormed(model.LaneID(run.Channel), &in); err != nil {
			return err
		}
	}
	return nil
}

// AdmitCrossing takes a checked one that has come ahead of its offer, if an offer of it would be taken now. It reports whether the lane has it.
func (d *Desk) AdmitCrossing(packed []byte) bool {
	var in model.Input
	_, _ = in.Read(packed)
	verdict := d.writer.Streams.Judge(&in)
	if verdict != ledger.Next || max(in.Epoch, d.log.AfterEpoch()+1) > d.writer.Epoch || !d.admitting() || !d.log.Raft.Writable() || d.writer.Swamped() {
		return verdict == ledger.Duplicate
	}
	d.exceedsRation(&in, verdict) // It only counts a crossing.
	d.writer.KeepBusy()
	d.writer.Admit(&in, packed)
	return true
}

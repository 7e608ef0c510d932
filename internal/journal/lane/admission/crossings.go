package admission

import (
	"errors"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// CheckCrossing is a gate's Check. It keeps out a crossing that its own lane would refuse, since all others to that would wait behind it.
func CheckCrossing(of gate.StreamID, number uint64, packed []byte) error {
	var in model.Input
	n, err := in.Read(packed)
	if err != nil || n != len(packed) || in.Kind != model.KindCrossing || model.CellID(in.Source) != of.Cell || in.Seq != number {
		return errors.New("a crossing is not the one that its copy names")
	}
	return WellFormed(model.LaneID(of.Channel), &in)
}

// AdmitCrossings takes checked ones that come without an offer, as far as an offer of them would be taken now. It returns how many the lane then has.
func (d *Desk) AdmitCrossings(crossings [][]byte) (n int) {
	if len(crossings) == 0 || d.writer.Epoch <= d.log.AfterEpoch() || !d.admitting() || d.writer.Swamped() {
		return 0
	}
	var in model.Input
	for busy, full := false, !d.log.Raft.Writable() && !d.log.Raft.AboveReserve(); n < len(crossings); n++ {
		_, _ = in.Read(crossings[n])
		verdict := d.writer.Streams.Judge(&in)
		if verdict == ledger.Duplicate {
			continue
		} else if verdict != ledger.Next || in.Epoch > d.writer.Epoch || full && !d.mayUseReserve(crossings[n]) {
			break
		}
		if d.exceedsRation(&in, verdict); !busy { // That only counts a crossing.
			busy = true
			d.writer.KeepBusy()
		}
		d.writer.Admit(&in, crossings[n])
	}
	return n
}

package admission

import "github.com/reprise-grid/reprise/internal/core/model"

// A full log is freed by a lasting checkpoint. That is stored only once its epoch is chained, which needs every crossing sent until then.
// So a full lane takes crossings while such a marker is unchained: those that the chain needs next, and stepBytes of others for each
// advance of it, since they may be in the way. While another lane is down the chain stands still, and the reserve is kept for its return.
const stepBytes = 8 << 20

// awaited is what a lane knows of the checkpoint that would free its log.
type awaited struct {
	// marker is the last epoch that may have a lasting checkpoint.
	marker model.Epoch
	// used counts the bytes taken since the chain reached chained.
	chained model.Epoch
	used    int
}

// awaitsCheckpoint reports whether the reserve is open to the crossings that a checkpoint waits for.
func (d *Desk) awaitsCheckpoint() bool {
	return d.awaited.pending(d.log.Ledger.Seal.Chained) && d.log.Raft.MayClearWay()
}

// pending takes the end of the chain, and reports whether it has yet to reach the marker.
func (a *awaited) pending(chained model.Epoch) bool {
	if chained > a.chained {
		a.chained, a.used = chained, 0
	}
	return a.chained < a.marker
}

func (a *awaited) takes(crossing *model.Input) bool {
	return crossing.Epoch <= a.chained+1 || a.used < stepBytes
}

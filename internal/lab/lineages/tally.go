package lineages

import (
	"crypto/sha256"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// tally stands in for a lane's machines. An epoch's digest covers its seal and its clients' inputs, so its hash shows any mixing of histories.
type tally struct {
	books *ledger.Ledger
	seals map[model.Epoch]model.Seal
	sums  map[model.Epoch]model.Hash
	// The latest checkpoint to have been asked for is of epoch due, and copies would resume from that entry.
	due    model.Epoch
	resume uint64
}

func newTally(lane model.LaneID, snapshot []byte) *tally {
	return &tally{books: got(ledger.Load(lane, snapshot)), seals: map[model.Epoch]model.Seal{}, sums: map[model.Epoch]model.Hash{}}
}

func (t *tally) add(entry []byte) error {
	before := t.books.Seal
	if err := t.books.Apply(t.books.Index+1, entry); err != nil {
		return err
	}
	seal := t.books.Seal
	if asking := before; seal.Epoch > before.Epoch {
		if t.seals[seal.Epoch] = seal; t.books.Lane == model.ControlLane {
			asking = seal
		}
		if asking.Checkpoint {
			t.due, t.resume = asking.Epoch, t.books.Index
		}
	}
	for in := range model.Inputs(entry) {
		if sum := t.sums[seal.Epoch]; in.Kind == model.KindSeal || in.Kind == model.KindMarker || in.Kind == model.KindClient {
			t.sums[seal.Epoch] = sha256.Sum256(append(sum[:], in.Body...))
		}
	}
	return nil
}

// cell returns the lane's only one.
func (t *tally) cell() model.CellID {
	if t.books.Lane == model.ControlLane {
		return model.Grid
	}
	return model.CellOf(1, 0, 1)&^model.MaxLanes | model.CellID(t.books.Lane)
}

func (t *tally) digest(epoch model.Epoch) model.CellDigest {
	return model.CellDigest{Epoch: epoch, Cell: t.cell(), Digest: t.sums[epoch]}
}

func epochHash(previous model.Hash, epoch model.Epoch, lanes []*tally) model.Hash {
	var digests []model.Hash
	for _, t := range lanes {
		digests = append(digests, model.LaneDigest([]model.CellDigest{t.digest(epoch)}))
	}
	return model.EpochHash(previous, epoch, digests)
}

package ledger

import "github.com/reprise-grid/reprise/internal/core/model"

// Draft follows a leader's proposals by the ledger's own rules. An entry that a ledger refuses would,
// once committed, stop every replica at every start.
type Draft struct{ books Ledger }

// Draft begins one after the ledger's last entry.
func (l *Ledger) Draft() *Draft {
	// Streams and checkpoints never make a ledger refuse, so it begins without them.
	books := New(l.Lane)
	books.Seal, books.Undecided, books.Verified, books.Chained = l.Seal, l.Undecided, l.Verified, l.Chained
	return &Draft{*books}
}

// Add returns the error that Apply would for the next entry. After one, the draft is of no further use.
func (d *Draft) Add(entry []byte) error {
	var in model.Input
	for len(entry) > 0 {
		n, err := in.Read(entry)
		if err == nil && !d.isOrdinary(&in) {
			err = d.books.apply(&in)
		}
		if err != nil {
			return err
		}
		entry = entry[n:]
	}
	if len(d.books.Unchained) > mostBaseEpochs { // Nor do these make it refuse.
		d.books.Shed()
	}
	return nil
}

// isOrdinary spares the leader a second count of the inputs that come in bulk, where no rule can refuse them.
func (d *Draft) isOrdinary(in *model.Input) bool {
	switch in.Kind {
	case model.KindDecision:
		return true
	case model.KindCrossing:
		return d.books.Undecided == 0 && in.Epoch <= d.books.Seal.Epoch
	case model.KindResults, model.KindClient, model.KindControl:
		return d.books.Undecided == 0
	default:
		return false
	}
}

package ledger

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const keptInquests = 1024

// audits follows the receipts and audits in logs of semantics 3. Nothing acts on it: it only lets the
// ledger of such a log be saved to the very bytes that its archive and its indexes hold.
type audits struct {
	// The entries from first through last may have receipts that are not audited, and no others do.
	first, last uint64
	// inquests name the latest that are closed. The list is never changed in place.
	inquests []uint64
}

func (a *audits) noteReceipts(index uint64) {
	if a.last == 0 || a.first > a.last {
		a.first = index
	}
	a.last = index
}

func (a *audits) apply(done *journalpb.Audits) error {
	a.first = max(a.first, done.GetBeforeIndex())
	a.inquests = slices.Concat(a.inquests, done.GetInquests())
	a.inquests = a.inquests[max(0, len(a.inquests)-keptInquests):]
	return nil
}

func (a *audits) save() *journalpb.Audits {
	if a.first == 0 && len(a.inquests) == 0 {
		return nil
	}
	return &journalpb.Audits{BeforeIndex: a.first, Inquests: a.inquests}
}

func loadAudits(state *journalpb.LaneState) audits {
	return audits{state.Audits.GetBeforeIndex(), state.ReceiptsIndex, state.Audits.GetInquests()}
}

package ledger

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// KeptInquests is as many as are announced at once, at most.
const KeptInquests = 1024

// Audits is how far the lane's leaders have come in asking the agreed copies about what has taken effect.
type Audits struct {
	// The entries from First through Last may have receipts that are not audited, and no others do.
	First, Last uint64
	// inquests name the latest that are closed. The list is never changed in place.
	inquests []uint64
}

// Open reports whether any receipt may not be audited.
func (a *Audits) Open() bool { return a.Last != 0 && a.First <= a.Last }

// Closed reports whether the stamps of the unbalanced epochs that end with this one are audited.
func (a *Audits) Closed(inquest model.Epoch) bool {
	return slices.Contains(a.inquests, uint64(inquest))
}

func (a *Audits) noteReceipts(index uint64) {
	if !a.Open() {
		a.First = index
	}
	a.Last = index
}

func (a *Audits) apply(done *journalpb.Audits) error {
	a.First = max(a.First, done.GetBeforeIndex())
	a.inquests = slices.Concat(a.inquests, done.GetInquests())
	a.inquests = a.inquests[max(0, len(a.inquests)-KeptInquests):]
	return nil
}

func (a *Audits) save() *journalpb.Audits {
	if a.First == 0 && len(a.inquests) == 0 {
		return nil
	}
	return &journalpb.Audits{BeforeIndex: a.First, Inquests: a.inquests}
}

func loadAudits(state *journalpb.LaneState) Audits {
	return Audits{state.Audits.GetBeforeIndex(), state.ReceiptsIndex, state.Audits.GetInquests()}
}

package ledger

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestASavedLedgerKnowsWhatIsLeftToAudit(t *testing.T) {
	receipts := model.Input{Kind: model.KindReceipts}
	audits := func(before uint64, inquests ...uint64) model.Input {
		return model.Input{Kind: model.KindAudits, Body: model.Marshal(&journalpb.Audits{BeforeIndex: before, Inquests: inquests})}
	}
	l := New(1)
	for i, step := range []struct {
		in model.Input
		// first is 0 if nothing is open.
		first uint64
	}{{audits(0, 7), 0}, {receipts, 2}, {receipts, 2}, {audits(3), 3}, {audits(2), 3}, {audits(4), 0}, {receipts, 7}} {
		err := l.Apply(uint64(i+1), step.in.Append(nil))
		if err == nil {
			l, err = Load(1, l.Save())
		}
		if err != nil {
			t.Fatal(err)
		}
		if a := &l.Audits; a.Open() != (step.first != 0) || a.Open() && a.First != step.first || !a.Closed(7) || a.Closed(8) {
			t.Errorf("after entry %d: %+v", i+1, a)
		}
	}
}

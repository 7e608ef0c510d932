package ledger

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestASavedLedgerKeepsTheAuditsOfAnOldLog(t *testing.T) {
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
		a := &l.audits
		if open := a.last != 0 && a.first <= a.last; open != (step.first != 0) || open && a.first != step.first || !slices.Equal(a.inquests, []uint64{7}) {
			t.Errorf("after entry %d: %+v", i+1, a)
		}
	}
}

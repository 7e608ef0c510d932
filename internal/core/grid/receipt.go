package grid

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Quotas never see a fault, so a window is refunded only at its cell's request, which a stall can delay past the window's end.
// The notice therefore has a receipt, which the cell hands back. What is refunded follows from that request and from blind state.

// A notice has so many receipts for windows that are near, and so many for others. These values are part of the semantics.
const nearReceipts, farReceipts = 1024, 256

// receipt returns one for a window that cannot be used from some time on. It returns nil if nothing was paid, or if the epoch has little room left.
func (g *Grid) receipt(r *reservation, from model.Time) *journalpb.Receipt {
	if r.charged == 0 || !g.Rules().RefundsFromTheFault() || g.out.answerBytes >= answerBudget/2 {
		return nil
	}
	receipt := &journalpb.Receipt{
		Id: r.id, Device: r.device.name, End: int64(r.End), Charged: r.charged, ChargedSince: r.chargedSince, Payer: r.payer,
		Owed: max(r.charged-int64(r.After(from).Length()), 0),
	}
	g.out.answerBytes += proto.Size(receipt) // nothing else counts an order to terminate
	return receipt
}

// addReceipt adds one to those of a notice, for a window that is about to be revoked. One that was not granted has had its own.
func (g *Grid) addReceipt(receipts []*journalpb.Receipt, r *reservation, from model.Time) []*journalpb.Receipt {
	if r.status != granted || len(receipts) >= nearReceipts || len(receipts) >= farReceipts && r.Start >= g.now()+Near {
		return receipts
	}
	if receipt := g.receipt(r, from); receipt != nil {
		return append(receipts, receipt)
	}
	return receipts
}

// failedAt returns from when devices have been of no use, as far as that time has not been made good.
func (g *Grid) failedAt(author *agent, down *journalpb.DevicesDown) model.Time {
	if author == nil || down.At <= 0 {
		return g.now()
	}
	return min(max(model.Time(down.At), author.madeGood), g.now())
}

// redeem refunds the time that windows have lost up to now. What is still to come is refunded when they are kept or given up.
func (g *Grid) redeem(p *part, lost *journalpb.Lost) {
	for _, receipt := range lost.Receipts {
		paid, toCome := g.paymentFor(p, receipt)
		if paid == nil {
			continue
		}
		if due := paid.charged - min(max(receipt.Owed, 0), int64(MaxWindow)) - int64(toCome); due > 0 {
			paid.charged -= g.refundInName(lost.Fault, p.job, *paid, model.Time(due))
		}
	}
}

// paymentFor returns what is paid for a window, of which a lapse may have refunded some since its
// receipt, and how much of the window is to come. It returns nil if the window has been given up.
func (g *Grid) paymentFor(p *part, receipt *journalpb.Receipt) (*payment, model.Time) {
	if r, held := p.held.Get(receipt.Id); held {
		return &r.payment, r.After(g.now()).Length()
	}
	end, d := model.Time(receipt.End), g.device(receipt.Device)
	if d != nil {
		name := windowName{p.cell, receipt.Id}
		if i := slices.IndexFunc(d.past, func(w pastWindow) bool { return w.windowName == name }); i >= 0 && d.past[i].expired+pastRetention > g.now() {
			return &d.past[i].payment, 0
		}
	}
	if end > g.now() || d != nil && end > g.now()-pastRetention {
		return nil, 0
	}
	return &payment{min(max(receipt.Charged, 0), int64(MaxWindow)), receipt.ChargedSince, receipt.Payer}, 0
}

package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Quotas never see a fault, so a window is refunded only at its cell's request, which a stall can delay past the window's end. The
// notice therefore says how much of it is owed, as its time before the fault, and the cell hands that back. What is refunded follows from that
// request and from blind state. Only a window that is open can owe anything, so a notice has at most one receipt for each device.

// addReceipt adds one for a window that cannot be used from some time on, if it is open and paid for.
func (g *Grid) addReceipt(receipts []*journalpb.Receipt, r *reservation, from model.Time) []*journalpb.Receipt {
	if r.charged == 0 || r.Start >= g.now() {
		return receipts
	}
	return append(receipts, &journalpb.Receipt{Id: r.id, Owed: int64(max(from-r.Start, 0))})
}

// refundFor returns the request that a part is to hand back, given the receipts of its revoked windows. It returns nil if there is nothing to refund.
func (g *Grid) refundFor(f *fault, h *hit, p *part, receipts []*journalpb.Receipt) *journalpb.Lost {
	if !g.Rules().RefundsFromTheFault() || g.projectOf(h.job) == nil && len(h.job.payers) == 0 {
		return nil
	}
	lost := &journalpb.Lost{Fault: f.info.Id, Receipts: receipts}
	if h.action != reprisev1.Action_ACTION_TERMINATE {
		return lost
	}
	lost.AllAfter = int64(g.now())
	for _, holding := range p.devices {
		if r := holding.device.firstHeld(); r.part == p && (r.status == granted || r.fault != f.info.Id) {
			lost.Receipts = g.addReceipt(lost.Receipts, r, g.now())
		}
	}
	return lost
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
	owed := make(map[uint64]model.Time, len(lost.Receipts))
	for _, receipt := range lost.Receipts {
		owed[receipt.Id] = min(max(model.Time(receipt.Owed), 0), MaxWindow)
	}
	for _, id := range slices.Concat(lost.Ids, p.begunOf(model.Time(lost.AllAfter))) {
		if paid, window := p.paymentFor(id); paid != nil {
			g.refundPast(p.job, paid, window.After(window.Start+owed[id]), func(due model.Time) int64 { return g.refundInName(lost.Fault, p.job, *paid, due) })
		}
	}
}

// refundDelay refunds the time that has passed since a cell gave up windows, if a stall has held up its request.
// The cell will answer no notice about them, so this also covers what a fault took meanwhile.
func (g *Grid) refundDelay(p *part, set *journalpb.ReservationSet) {
	at, ids := model.Time(set.At), set.Ids
	if at <= 0 || at > g.now()-model.Lease || !g.Rules().RefundsFromTheRelease() {
		return
	}
	if set.All {
		ids = p.begunOf(at)
	}
	for _, id := range ids {
		if paid, window := p.paymentFor(id); paid != nil && window.End > at {
			g.refundPast(p.job, paid, window.After(at), func(due model.Time) int64 { return g.refund(p.job, *paid, due) })
		}
	}
}

// refundPast refunds the unused end of a window up to now, as far as that is still paid for.
func (g *Grid) refundPast(j *job, paid *payment, unused spans.Span, refund func(due model.Time) int64) {
	past := spans.Span{Start: unused.Start, End: min(unused.End, g.now())}
	g.refundOnce(j, paid, past, paid.charged-int64(unused.After(g.now()).Length()), refund)
}

// begunOf returns, of the windows that end after some time, at least those that have begun. The time 0 stands for none.
func (p *part) begunOf(after model.Time) (ids []uint64) {
	if after == 0 {
		return nil
	}
	p.bills.Scan(func(id uint64, b *bill) bool {
		if b.End > after {
			ids = append(ids, id)
		}
		return true
	})
	for _, holding := range p.devices {
		if r := holding.device.firstHeld(); r.part == p {
			ids = append(ids, r.id)
		}
	}
	return ids
}

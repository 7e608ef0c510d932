package grid

import (
	"math/bits"

	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A stall can delay a cell's request for a refund for any time. So a part keeps a bill for each paid window that is over, until its
// cell has said that it will ask for no more. Every refund for a window comes out of that one payment. Bills are blind state.

// A cell is asked when its bills come to a power of two, of at least leastBills and one for every windowsPerBill
// that it holds, since its answer takes a look at each of those. It is also asked when a bill is large. These values are part of the semantics.
const leastBills, windowsPerBill = 32, 8

type bill struct {
	payment
	spans.Span
}

// keepBill returns the bill of a window that has just expired, or nil if nothing is paid for it.
func (g *Grid) keepBill(r *reservation) *bill {
	if r.charged == 0 {
		return nil
	}
	p, b := r.part, &bill{r.payment, r.Span}
	p.addBill(r.id, b)
	if n := p.bills.Len(); n >= max(leastBills, p.held.Len()/windowsPerBill) && bits.OnesCount(uint(n)) == 1 || len(b.refunded) > fewRefunded {
		g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Settle{Settle: int64(g.now())}}, p)
	}
	return b
}

func (p *part) addBill(id uint64, b *bill) {
	if _, replaced := p.bills.Set(id, b); !replaced {
		p.job.account.add(billBytes)
	}
}

// settle forgets the bills of the windows that ended before some time, and returns the room that they took.
func (p *part) settle(before model.Time) (freed int64) {
	ids, bills := p.bills.KeyValues()
	for i, b := range bills {
		if b.End < before {
			p.bills.Delete(ids[i])
			freed += billBytes
		}
	}
	p.job.account.add(-freed)
	return freed
}

// paymentFor returns what is still paid for a window, or nil, and the window's times.
func (p *part) paymentFor(id uint64) (*payment, spans.Span) {
	if r, held := p.held.Get(id); held {
		return &r.payment, r.Span
	}
	if b, kept := p.bills.Get(id); kept {
		return &b.payment, b.Span
	}
	return nil, spans.Span{}
}

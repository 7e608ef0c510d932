package admission

import (
	"bytes"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// pacedLane is a control lane's leader. Offers of crossings have the ids from firstCrossing.
type pacedLane struct {
	*Desk
	crossed uint64
}

const firstCrossing, offerCrossings = 1 << 30, 100

var pacedGateway, pacedWorker = actor.Addr{Node: model.NodeOf(model.Journal, 1)}, actor.Addr{Node: model.NodeOf(model.Worker, 1)}

func newDesk(books *ledger.Ledger, lane model.LaneID) *Desk {
	env := actortest.NewEnv(pacedGateway)
	log := &logbook.Log{Env: env, Lane: lane, Ledger: books}
	return New(env, log, logbook.NewWriter(env, log, 1, 0, nil), Open{}, 0)
}

func newPacedLane() *pacedLane {
	return &pacedLane{Desk: newDesk(ledger.New(model.ControlLane), model.ControlLane)}
}

func (l *pacedLane) request(id uint64, yields bool) {
	input := (&model.Input{Kind: model.KindControl, Cell: model.Grid, Source: model.SourceOf(pacedGateway.Node, 0)}).Append(nil)
	l.admitOrHold(heldOffer{from: pacedGateway, queue: requests, offer: &meshpb.Offer{Id: id, Inputs: input, Yields: yields}})
}

func (l *pacedLane) cross(count int) {
	for range count / offerCrossings {
		l.crossed++
		input := (&model.Input{Kind: model.KindCrossing, Cell: model.Grid, Source: uint64(model.CellOf(1, 0, 1))}).Append(nil)
		input = bytes.Repeat(input, offerCrossings)
		l.admitOrHold(heldOffer{from: pacedWorker, queue: crossings, offer: &meshpb.Offer{Id: firstCrossing + l.crossed, Inputs: input}})
	}
}

// epoch returns the requests and the crossings that are admitted after the next seal.
func (l *pacedLane) epoch(gridAt model.Epoch) [2]int {
	l.writer.Epoch++
	l.work.beginEpoch(l.writer.Epoch, gridAt)
	l.retryHeld()
	return [2]int{l.work.taken[requests], l.work.taken[crossings]}
}

func TestAMessageWaitsForTheLastPieceOfAnEpochsDecisions(t *testing.T) {
	books := ledger.New(1)
	books.Undecided = model.CellOf(2, 0, 1)
	d := newDesk(books, 1)
	message := model.Input{Kind: model.KindClient, Cell: books.Undecided, Seq: 1}
	if d.admitOrHold(heldOffer{offer: &meshpb.Offer{Inputs: message.Append(nil)}, queue: unpaced}); len(d.held.offers) != 1 {
		t.Fatal("it does not wait")
	}
	d.writer.Undecided = 0
	if d.retryHeld(); len(d.writer.Unanswered()) != 1 {
		t.Error("it is not admitted afterwards")
	}
}

func TestABurstGoesAtTheGridsPaceAndLetsOthersPass(t *testing.T) {
	const bystander = 1 << 20
	l := newPacedLane()
	for id := range uint64(9 * burstWork) {
		l.request(id, true)
	}
	l.request(bystander, false)
	if l.offered(pacedGateway, l.held.offers[0].offer); len(l.held.offers) != 8*burstWork+1 {
		t.Errorf("after a repeat, %d offers are held", len(l.held.offers))
	}

	admitted := []int{len(l.writer.Unanswered())}
	for _, gridAt := range []model.Epoch{0, 0, 0, 1, 1, 6} {
		admitted = append(admitted, l.epoch(gridAt)[0])
	}
	if want := []int{burstWork, burstWork, burstWork, steadyWork, burstWork - steadyWork, steadyWork, burstWork}; !slices.Equal(admitted, want) {
		t.Errorf("the epochs admitted %v, want %v", admitted, want)
	}
	if next := l.writer.Unanswered()[burstWork].Message.(*meshpb.OfferReply).Id; next != bystander {
		t.Errorf("offer %d went ahead of the bystander's", next)
	}
}

func TestRequestsPassCrossingsWhichKeepTheirOrder(t *testing.T) {
	const each, gridWork = 10_000, 700
	l := newPacedLane()
	l.cross(each)
	for id := range uint64(each) {
		l.request(id, true)
	}
	// The grid does gridWork in each epoch.
	left, work, total := [2]int{each - burstWork, each - burstWork}, []int{2 * burstWork}, 0
	var gridAt model.Epoch
	var doneAt [2]model.Epoch
	for left != [2]int{} {
		for total += gridWork; gridAt < l.writer.Epoch && work[gridAt] <= total; gridAt++ {
			total -= work[gridAt]
		}
		admitted := l.epoch(gridAt)
		work = append(work, admitted[0]+admitted[1])
		for q, count := range admitted {
			if left[q] -= count; count > 0 {
				doneAt[q] = l.writer.Epoch
			}
		}
		if l.writer.Epoch > gridAt+6 || l.writer.Epoch > 2*each/gridWork {
			t.Fatalf("in epoch %d the grid is at %d, and %v are left", l.writer.Epoch, gridAt, left)
		}
	}
	if doneAt[0] > doneAt[1]*3/4 {
		t.Errorf("the requests took until epoch %d, and the crossings until %d", doneAt[0], doneAt[1])
	}
	if len(l.writer.Unanswered()) != each+each/offerCrossings {
		t.Errorf("there are %d answers", len(l.writer.Unanswered()))
	}
	next := uint64(firstCrossing + 1)
	for _, answer := range l.writer.Unanswered() {
		if id := answer.Message.(*meshpb.OfferReply).Id; id > next {
			t.Fatalf("crossing %d passed %d", id, next)
		} else if id == next {
			next++
		}
	}
}

func TestAGridHostThatHasStoppedHoldsNoCrossingsForLong(t *testing.T) {
	l := newPacedLane()
	for range 4 * lostAfter {
		l.cross(300)
		if l.epoch(0); l.writer.Epoch > 3*lostAfter/2 && len(l.held.offers) > 0 {
			t.Fatalf("%d offers are held in epoch %d", len(l.held.offers), l.writer.Epoch)
		}
	}
}

func TestAWorkerWithFewCrossingsPassesAnothersBurst(t *testing.T) {
	l := newPacedLane()
	l.cross(10_000)
	l.epoch(0)
	if admitted := l.epoch(0); admitted[1] != steadyWork {
		t.Fatalf("with the grid behind, an epoch admitted %v", admitted)
	}
	one := (&model.Input{Kind: model.KindCrossing, Cell: model.Grid, Source: uint64(model.CellOf(2, 0, 1))}).Append(nil)
	for worker, passes := range []bool{false, true} {
		answers := len(l.writer.Unanswered())
		l.admitOrHold(heldOffer{from: actor.Addr{Node: model.NodeOf(model.Worker, 1+worker)}, queue: crossings, offer: &meshpb.Offer{Id: 1, Inputs: one}})
		if passed := len(l.writer.Unanswered()) > answers; passed != passes {
			t.Errorf("the crossing of worker %d passed: %t", 1+worker, passed)
		}
	}
}

package lane

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestABurstGoesAtTheGridsPaceAndLetsOthersPass(t *testing.T) {
	gateway := actor.Addr{Node: model.NodeOf(model.Journal, 1)}
	l := &leader{Lane: &Lane{Config: Config{ID: model.ControlLane}, env: actortest.NewEnv(gateway)}}
	input := (&model.Input{Kind: model.KindControl, Cell: model.Grid, Source: model.SourceOf(gateway.Node, 0)}).Append(nil)
	offer := func(id uint64, yields bool) {
		l.admitOrHold(heldOffer{from: gateway, offer: &meshpb.Offer{Id: id, Inputs: input, Yields: yields}})
	}
	const bystander = 1 << 20
	for id := range uint64(5 * burstRequests) {
		offer(id, true)
	}
	offer(bystander, false)

	admitted := []int{len(l.answers)}
	for _, gridAt := range []model.Epoch{0, 0, 1, 3, 4} {
		before := len(l.answers)
		l.epoch, l.gridAt = l.epoch+1, gridAt
		l.retryHeld()
		admitted = append(admitted, len(l.answers)-before)
	}
	if want := []int{burstRequests, SteadyRequests, SteadyRequests, burstRequests, SteadyRequests, burstRequests}; !slices.Equal(admitted, want) {
		t.Errorf("the epochs admitted %v, want %v", admitted, want)
	}
	if next := l.answers[burstRequests].msg.(*meshpb.OfferReply).Id; next != bystander {
		t.Errorf("offer %d went ahead of the bystander's", next)
	}
}

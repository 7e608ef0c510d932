package shard

import (
	"slices"
	"testing"
)

// takeAll returns the cells in the order in which one run would give them turns.
func takeAll(t *turns) (order []*slot) {
	for t.waiting() {
		sl := t.next(false)
		sl.queued, order = false, append(order, sl)
	}
	return order
}

func TestCellsThatAreBackFromOtherCoresGoFirstAndStarveNobody(t *testing.T) {
	var order turns
	light, away := new(slot), &slot{governed: governed{away: true}}
	order.enqueue(light)
	order.enqueue(away)
	back := make([]*slot, 2*passingTurns)
	for i := range back {
		back[i] = &slot{spent: homeFuel, passes: 1}
		order.enqueue(back[i])
	}
	if got, want := takeAll(&order), slices.Insert(slices.Clone(back), passingTurns, light); !slices.Equal(got, want) {
		t.Fatalf("turns go to %v; want %v", got, want)
	}
	order.enqueue(back[0])
	if order.enqueue(light); order.next(false) != light {
		t.Error("a cell that has not left again still goes first")
	}
}

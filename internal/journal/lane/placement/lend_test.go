package placement

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func newRoster(workers, lanes int) *Roster {
	r := new(Roster)
	for i := range workers {
		r.Enlist(model.NodeOf(model.Worker, i+1), nil)
	}
	r.Balance(lanes, nil)
	return r
}

func (r *Roster) wantWorkers(t *testing.T, when string, want ...int) {
	t.Helper()
	r.Balance(len(want), nil)
	var got []int
	for i := range want {
		got = append(got, len(r.serving(uint32(i+1))))
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s, the lanes have %v workers, want %v", when, got, want)
	}
}

func TestWorkersAreLentOnlyIfTheBusiestGains(t *testing.T) {
	for name, c := range map[string]struct {
		millicores []float64
		want       []int
	}{
		"one is busy":        {[]float64{100, 9000, 100}, []int{3, 9, 3}},
		"two are busy":       {[]float64{9000, 8000, 100}, []int{6, 3, 3}},
		"all are":            {[]float64{9000, 7000, 7000}, []int{3, 3, 3}},
		"nobody is hard put": {[]float64{930, 0, 0}, []int{3, 3, 3}},
	} {
		r := newRoster(9, 3)
		if loan := r.BestLoan(c.millicores, nil); len(loan.Workers) > 0 {
			r.Lend(loan)
		}
		r.wantWorkers(t, "when "+name, c.want...)
	}
}

func TestALoanOutlivesItsLeaderButNotItsLoad(t *testing.T) {
	busy, calm := []float64{9000, 100}, []float64{330, 100}
	before := newRoster(6, 2)
	before.Lend(before.BestLoan(busy, nil))
	successor := func(millicores []float64) *Roster {
		r := new(Roster)
		for _, w := range before.workers {
			r.Enlist(w.Node, w.Lanes)
		}
		r.AdoptLoans(millicores, nil)
		return r
	}
	successor(calm).wantWorkers(t, "under a leader who finds no load", 3, 3)
	r := successor(busy)
	if r.wantWorkers(t, "under a new leader", 6, 3); r.NeedlessLoan(busy) != 0 || len(r.BestLoan(busy, nil).Workers) > 0 {
		t.Error("the workers do not stay where they are")
	}
	r.Recall(r.NeedlessLoan(calm))
	r.wantWorkers(t, "once the load has gone", 3, 3)
}

package calendar_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/trial"
)

// wantTrial compares a trial's waits with entries such as "ada:3×20s→10s": so many requests, their mean wait, and what that becomes.
func (s *story) wantTrial(from model.Epoch, shares map[string]float64, want string) {
	s.t.Helper()
	all, err := trial.Shares(s.t.Context(), s.Journal, from, s.Epoch(), shares, func() {})
	must(s.t, err)
	got := map[string]string{}
	for _, w := range all {
		got[w.Researcher] = fmt.Sprint(w.Requests, "×", w.Recorded.Mean.AsDuration().Round(5*time.Second))
		if !proto.Equal(w.Recorded, w.Tried) {
			got[w.Researcher] += fmt.Sprint("→", w.Tried.Mean.AsDuration().Round(5*time.Second))
		}
		if unserved := w.Recorded.Unserved + w.Tried.Unserved; unserved > 0 {
			got[w.Researcher] += fmt.Sprint(",unserved:", w.Recorded.Unserved, "→", w.Tried.Unserved)
		}
	}
	if fmt.Sprint(got) != "map["+want+"]" {
		s.t.Errorf("under %v the waits are %v, want %s", shares, got, want)
	}
}

// The two take turns about. With a large share, either has the last three in a row, though the other's jobs have then ended too soon.
func TestATrialHoldsEachTurnForAsLongAsItsJobDid(t *testing.T) {
	tell(t, present, func(s *story) {
		s.start("cy", "book('p/0', 10, queue=True, idle=60)\nsleep(10)", nil)
		from := s.Epoch() + 1
		for _, owner := range []string{"ada", "bob", "ada", "bob", "ada", "bob", "ada", "bob"} {
			s.start(owner, "book(['p/0', 'p/1'], 120, queue=True, idle=60)\nsleep("+map[string]string{"ada": "19", "bob": "20"}[owner]+")", nil)
		}
		s.pass(180)
		s.wantTrial(from, map[string]float64{"cy": 5}, "ada:4×1m10s bob:4×1m25s")
		s.wantTrial(from, map[string]float64{"ada": 100}, "ada:4×1m10s→55s bob:4×1m25s→1m40s")
		s.wantTrial(from, map[string]float64{"bob": 100}, "ada:4×1m10s→1m40s bob:4×1m25s→1m0s")
	})
}

func TestATrialKeepsOutagesAndWithdrawals(t *testing.T) {
	tell(t, present, func(s *story) {
		s.pass(0.1)
		s.Fail("p/0")
		s.start("ada", "book('p/0', 30, queue=True, idle=60)\nsleep(20)", nil)
		s.pass(0.4)
		s.start("bob", "book('p/0', 30, queue=True)", nil)
		s.start("cy", "w = book('p/0', 30, queue=True, wait=False)\nsleep(10)\nrelease(w)"+stay, nil)
		s.pass(30)
		s.Restore("p/0")
		s.pass(60)
		s.wantTrial(2, map[string]float64{"bob": 2}, "ada:1×30s bob:1×50s cy:1×10s,unserved:1→1")
	})
}

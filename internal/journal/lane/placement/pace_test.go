package placement

import "testing"

func TestNoWorkerIsJudgedSlowWhileAllAreSwamped(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	for range 100 {
		r.NoteSwamped(1)
		r.race(1, slowOn(1))
	}
	if len(r.Verdicts()) > 0 || r.started > 0 {
		t.Fatalf("%d copies were started, on the verdicts %v", r.started, r.Verdicts())
	}
	if r.race(100, slowOn(1)); len(r.Verdicts()) != 1 {
		t.Errorf("once the worker is slow by itself, the verdicts are %v", r.Verdicts())
	}
}

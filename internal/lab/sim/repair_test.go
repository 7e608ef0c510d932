package sim

import "testing"

func TestDeadReplicasThatStayAreNoticed(t *testing.T) {
	t.Parallel()
	const seed = 23
	if result := Run(seed, nil); len(result.Violations) > 0 || result.Coverage.Changes < 2 {
		t.Fatalf("%d machines were replaced: %v", result.Coverage.Changes, result.Violations)
	}
	w := newWorld(seed, nil)
	w.net.After(0, func() { w.repair.idle = true })
	mustViolate(t, w, Progress, "the lanes are not whole")
}

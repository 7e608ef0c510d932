package audit

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/test/tier"
)

// An input that is under way as one fault ends is held against that fault, so the next must not catch it.
func TestTheRestartAfterRotIsKeptApartFromTheNextFault(t *testing.T) {
	tier.RealClock(t)
	r := &run{Options: &Options{
		Scenario: Scenario{Size: small.Size, Hold: time.Second / 2, Faults: []string{"rot:follower", "restart-all"}},
		Seed:     uint64(rand.Uint32()), Dir: t.TempDir(), Binary: os.Args[0], Progress: t.Output(),
	}}
	defer r.cluster.close()
	if err := r.cluster.open(t.Context(), r.Options); err != nil {
		t.Fatal(err)
	}
	if err := r.exercise(t.Context()); err != nil {
		t.Fatal(err)
	}
	faults := r.recorder.Trace().Faults
	if len(faults) != 3 {
		t.Fatalf("%d faults were injected", len(faults))
	}
	for i, f := range faults[1:] {
		if gap := f.Start - faults[i].Settled; gap < calm/10 {
			t.Errorf("%s began %v after %s", f.Name, gap, faults[i].Name)
		}
	}
}

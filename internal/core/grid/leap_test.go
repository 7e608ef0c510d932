package grid_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func (d *driver) lastJob() uint64 { return d.Query(new(journalpb.Query)).LastJob }

// The second submission lies before the loss, in the epoch that was open then.
func TestJobIDsLeapAfterALoss(t *testing.T) {
	for _, c := range []struct {
		semantics  uint32
		from       string
		draw, want uint64
	}{{3, "journal", 7, 2}, {4, "journal", 0, 1_000_000_002}, {4, "journal", 7, 1_000_000_009}, {4, "agent 1", 7, 2}} {
		d := newDriver()
		d.semantics = c.semantics
		playEpoch(t, d, "submit ada")
		playEpoch(t, d, fmt.Sprintf("submit ada; %s loss{lanes:0 draw:%d}", c.from, c.draw))
		if got := d.lastJob(); got != c.want || d.job(int(got)).Owner != "ada" {
			t.Errorf("%+v: the job is %d", c, got)
		}
	}
}

func TestFaultIDsLeapAfterALoss(t *testing.T) {
	d := newDriver()
	d.apply(parseInput(t, "journal loss{draw:7}"))
	if faults := d.seal(ms).Faults; len(faults) != 1 || faults[0].Id != 1_000_000_008 {
		t.Errorf("the faults are %v", faults)
	}
}

func TestLeapsNeverUseUpTheIDs(t *testing.T) {
	d := newDriver()
	for i := range uint64(2000) {
		playEpoch(t, d, fmt.Sprintf("journal loss{draw:%d}", math.MaxInt64/2000*i))
	}
	if left := uint64(model.MaxJob) - d.lastJob(); left < 1e11 || left > uint64(model.MaxJob) {
		t.Errorf("%d ids are left", left)
	}
}

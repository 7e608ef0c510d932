package clock

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestAFoundingBelievesNoClocksThatEveryWorkerContradicts(t *testing.T) {
	knownbug.Fails(t, "logical time is 24h0m0s ahead")
	const wrong = 24 * time.Hour
	r := newTimeRig(t)
	r.workers = []machine{{4, 0}, {5, 0}, {6, 0}, {7, 0}}
	if ahead := r.run(10*time.Second, wrong, wrong, wrong).Round(time.Minute); ahead > 0 && !r.helm.doubted {
		t.Errorf("logical time is %v ahead", ahead)
	}
}

func TestClocksThatAreSetBackByAWeekLetNoWindowRunLate(t *testing.T) {
	knownbug.Fails(t, "devices run while logical time is 1h0m0s behind")
	const wrong = -7 * 24 * time.Hour
	r := newTimeRig(t)
	r.last, r.booked = trueStart-model.Time(time.Hour), true
	if behind := -r.run(time.Minute, wrong, wrong, wrong).Round(time.Hour); behind > 0 && !r.helm.doubted {
		t.Errorf("devices run while logical time is %v behind", behind)
	}
}

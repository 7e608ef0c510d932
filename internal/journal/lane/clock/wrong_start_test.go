package clock

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestWorkersClocksKeepAStartFromBelievingClocksThatAreAhead(t *testing.T) {
	const wrong = 24 * time.Hour
	r := newTimeRig(t)
	r.last, r.workers = trueStart-model.Time(time.Minute), []machine{{4, 0}, {5, 0}, {6, 0}, {7, 0}}
	if ahead := r.run(10*time.Second, wrong, wrong, wrong).Round(time.Minute); ahead > 0 {
		t.Errorf("logical time is %v ahead", ahead)
	}
	// The workers may be the ones that are wrong, so the doubt ends as any does.
	if ahead := r.run(wrong/steerOneIn, wrong, wrong, wrong).Round(time.Minute); ahead != wrong || r.helm.doubted {
		t.Errorf("in the end it is %v ahead", ahead)
	}
}

func TestClocksThatAPowerCutHasSetBackLetNoWindowRunLate(t *testing.T) {
	r := newTimeRig(t)
	r.last, r.booked = trueStart-model.Time(time.Hour), true
	if behind := -r.run(time.Minute, -year, -year, -year).Round(time.Hour); behind > 0 && !r.helm.doubted {
		t.Errorf("devices run while logical time is %v behind", behind)
	}
	r.vouched = trueStart - model.Time(year)
	if r.run(time.Second, -year, -year, -year); r.helm.doubted {
		t.Error("the operator's word ends no doubt")
	}
}

package replies

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// An epoch is past the margin of a reply if it is later by both Margin epochs and MarginTime. Only
	// those wait for the reply to be delivered, so at any length of epoch, a dead listener delays no hash.
	// They allow for two relays in turn, as the first may die when it is about to let go.
	Margin     = 1500
	MarginTime = model.Time(2*LongestTransit + 2*time.Second)

	// A Timeline has up to maxSeals, at least sealGap apart, and the latest.
	maxSeals, sealGap = 256, model.Time(250 * time.Millisecond)
)

// Timeline measures the margin by the times of some recent epochs. The zero value is ready for use.
type Timeline struct{ seals []seal }

type seal struct {
	epoch model.Epoch
	at    model.Time
}

// Note takes the time of the latest epoch.
func (t *Timeline) Note(epoch model.Epoch, at model.Time) {
	n := len(t.seals)
	switch {
	case epoch == 0 || n > 0 && epoch <= t.seals[n-1].epoch:
		return
	case n > 1 && t.seals[n-1].at < t.seals[n-2].at+sealGap:
		t.seals = t.seals[:n-1]
	case n == maxSeals:
		t.seals = t.seals[1:]
	}
	t.seals = append(t.seals, seal{epoch, at})
}

func (t *Timeline) last(is func(seal) bool) (seal, bool) {
	for _, s := range slices.Backward(t.seals) {
		if is(s) {
			return s, true
		}
	}
	return seal{}, false
}

// Within returns an epoch that is not past the margin of a reply.
func (t *Timeline) Within(reply model.Epoch) model.Epoch {
	var timed seal
	if from, known := t.last(func(s seal) bool { return s.epoch <= reply }); known {
		timed, _ = t.last(func(s seal) bool { return s.at < from.at+MarginTime })
	}
	return max(reply+Margin-1, timed.epoch)
}

// Passed returns 0, or an epoch whose replies' margin the verified one is past.
func (t *Timeline) Passed(verified model.Epoch) model.Epoch {
	to, known := t.last(func(s seal) bool { return s.epoch <= verified })
	if !known || verified <= Margin {
		return 0
	}
	timed, _ := t.last(func(s seal) bool { return s.at+MarginTime <= to.at })
	return min(verified-Margin, timed.epoch)
}

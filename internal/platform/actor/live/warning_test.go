package live

import (
	"testing"
	"time"
)

func TestADeadPeerIsLoggedEverMoreRarely(t *testing.T) {
	const day = 24 * time.Hour
	var w warning
	lines := 0
	for now := time.Duration(0); now < day; now += dialWaits.Most {
		if w.due(now) {
			lines++
		}
	}
	if lines < 24 || lines > 32 {
		t.Errorf("a day has %d lines", lines)
	}
	if w.end(); !w.due(day) {
		t.Error("a new trouble is not logged")
	}
	if w.end(); w.due(day + time.Second) {
		t.Error("a link that flaps is logged each time")
	}
}

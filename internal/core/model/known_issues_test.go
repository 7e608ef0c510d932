package model

import (
	"testing"

	"github.com/reprise-grid/reprise/test/knownbug"
)

// A gateway matches a service's reply to a call by the message's address alone. One job's addresses run on into the next job's.
func TestTwoJobsMessagesNeverShareAnAddress(t *testing.T) {
	knownbug.Fails(t, "have the same address")
	const session = 1 << 56
	second := OwnAddress(session, 2, 0, 1)
	distance := (second - OwnAddress(session, 1, 0, 0)) & ownAddressLow
	if part, seq := int(distance%(1<<partBits)), distance>>partBits; OwnAddress(session, 1, part, seq) == second {
		t.Errorf("message %d to part %d of one job, and the first to the next, have the same address", seq, part)
	}
}

package ledger

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestNewSessionsAreRefusedOnlyToJobsThatHaveMany(t *testing.T) {
	l := New(1)
	pass(t, l, 1, time.Second, false)
	leader := l.Streams.Clone()
	admit := func(in model.Input) bool {
		room := leader.HasRoom(&in, "ada")
		if room {
			leader.Note(&in)
		}
		return room
	}
	for job := model.JobID(1); job <= 3; job++ {
		for session := uint64(1); admit(first(job, session, 0)); session++ {
			if leader.count() > maxClients {
				t.Fatalf("the lane has %d streams", leader.count())
			}
		}
	}
	known := first(1, 1, 0)
	if known.Seq++; !admit(known) || !admit(first(4, 1, 0)) {
		t.Error("a known session, or another job's first, is refused")
	}
	for later := l.Seal; later.Epoch < 2*sweepEvery; leader.Advance(later) {
		later.Epoch, later.Time = later.Epoch+1, later.Time+model.Time(time.Minute)
	}
	if !admit(first(1, maxClients, leader.epoch)) {
		t.Error("a new session is refused after the others have gone idle")
	}
}

func TestOneResearcherLeavesOthersRoomForNewSessions(t *testing.T) {
	l := New(1)
	pass(t, l, 1, time.Second, false)
	leader, job := l.Streams.Clone(), model.JobID(0)
	admit := func(sender string) bool {
		job++
		in := first(job, 1, leader.epoch)
		room := leader.HasRoom(&in, sender)
		if room {
			leader.Note(&in)
		}
		return room
	}
	for admit("eve") {
	}
	for n := range 10_000 {
		if !admit("bob") {
			t.Fatalf("another researcher is refused after %d sessions", n)
		}
	}
	later := l.Seal
	later.Epoch, later.Time = later.Epoch+1, later.Time+model.Time(2*RetryPeriod)
	if leader.Advance(later); !admit("eve") {
		t.Error("her sessions are charged for good")
	}
}

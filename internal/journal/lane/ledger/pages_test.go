package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// withShortJobs returns a lane in which each of so many jobs has just had a message.
func withShortJobs(t testing.TB, jobs int) *Ledger {
	l := New(1)
	l.Streams.Advance(model.Seal{Epoch: 1, Time: model.Time(year), Semantics: model.Semantics})
	for job := range model.JobID(jobs) {
		in := first(1+job, 1, 0)
		if !l.Streams.HasRoom(&in, "ada") {
			t.Fatalf("the first message to job %d is refused", 1+job)
		}
		l.Streams.Note(&in)
	}
	return l
}

func TestALaneHasRoomForAThousandNewJobsASecond(t *testing.T) {
	withShortJobs(t, 1000*int(RetryPeriod/time.Second))
}

func TestCopiesOfALedgerShareNoChange(t *testing.T) {
	l := withShortJobs(t, 3*jobsPerPage)
	before, later, leader := l.Save(), l.SaveLater(), l.Streams.Clone()
	proposed, committed := first(1, 2, 0), first(jobsPerPage, 2, 0)
	leader.Note(&proposed)
	want(t, l, proposed, Next)

	l.Streams.Note(&committed)
	l.Streams.Advance(model.Seal{Epoch: 2, Time: model.Time(2 * year), Semantics: model.Semantics})
	if l.Streams.ForgetEnded(l.Streams.IdleJobs()); l.Streams.count() != 0 || len(l.Streams.clients.of) != 0 {
		t.Errorf("%d streams of ended jobs are left, in %d pages", l.Streams.count(), len(l.Streams.clients.of))
	}
	if old := first(2*jobsPerPage, 1, 0); leader.Judge(&committed) != Next || leader.Judge(&old) != Duplicate {
		t.Error("the leader's copy has followed the ledger")
	}
	if !bytes.Equal(later(), before) {
		t.Error("a save that was put off has later changes")
	}
}

// BenchmarkPauses times what a lane does between two entries, with the streams of 500,000 short jobs.
func BenchmarkPauses(b *testing.B) {
	l := withShortJobs(b, 500_000)
	for name, pause := range map[string]func(){
		"sweep": func() {
			l.Streams.Advance(model.Seal{Epoch: sweepEvery, Time: model.Time(year), Semantics: model.Semantics})
		},
		"checkpoint": func() { l.SaveLater() },
		"election":   func() { l.Streams.Clone() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				pause()
			}
		})
	}
}

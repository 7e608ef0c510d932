package ledger

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func ended(jobs ...uint64) model.Input {
	return model.Input{Kind: model.KindEnded, Body: model.Marshal(&journalpb.JobList{Jobs: jobs})}
}

func TestARetryToAJobThatWasForgottenEarlyIsInDoubt(t *testing.T) {
	l := New(1)
	age(t, l, time.Second)
	used := l.Seal.Epoch
	apply(t, l, first(1, 1, 0))
	apply(t, l, first(2, 1, 0))
	age(t, l, time.Minute)
	apply(t, l, first(1, 2, 0))
	apply(t, l, ended(1))
	age(t, l, time.Minute)
	want(t, l, first(1, 1, used), Forgotten)
	want(t, l, first(1, 3, used+1), Next)
	want(t, l, first(1, 2, 0), Duplicate)
	want(t, l, first(2, 1, 0), Duplicate)
	want(t, l, first(2, 2, 0), Next)
	if through, _ := l.Streams.Horizon(model.CellOf(1, 0, 1)); through != used {
		t.Errorf("the doubt reaches epoch %d, and the stream was used in %d", through, used)
	}
	age(t, l, RetryPeriod)
	if apply(t, l, ended(1, 2)); l.Streams.count() != 0 {
		t.Errorf("%d streams and marks are left", l.Streams.count())
	}
}

func TestEarlierRulesForgetNothingEarly(t *testing.T) {
	l := New(1)
	for epoch := range model.Epoch(2) {
		apply(t, l, model.Seal{Epoch: epoch + 1, Time: model.Time(epoch+1) * model.Time(time.Minute), Lanes: 1, Semantics: 5}.Input(model.KindMarker))
		apply(t, l, first(model.JobID(epoch+1), 1, 0))
	}
	apply(t, l, ended(1))
	want(t, l, first(1, 1, 0), Duplicate)
}

// Each job gets one message, and ends. The oldest jobs never do, and are more than a leader looks through at a time.
func TestShortJobsDoNotFillALane(t *testing.T) {
	const perSecond, lasting = 5000, crowd + 1000
	l, job := New(1), model.JobID(0)
	for second := range 100 {
		apply(t, l, model.Seal{Epoch: l.Seal.Epoch + 1, Time: model.Time(second+1) * model.Time(time.Second), Lanes: 1, Semantics: model.Semantics}.Input(model.KindMarker))
		for range perSecond {
			job++
			l.Streams.Note(new(first(job, 1, 0)))
		}
		if second%2 == 0 {
			jobs := l.Streams.CrowdingJobs()
			for len(jobs) > 0 && jobs[0] <= lasting {
				jobs = jobs[1:]
			}
			apply(t, l, ended(jobs...))
		}
	}
	if n := l.Streams.count(); n > lasting+30*perSecond {
		t.Errorf("%d streams are kept for %d jobs", n, job)
	}
	want(t, l, first(lasting, 1, 0), Duplicate)
	want(t, l, first(lasting+1, 1, 0), Forgotten)
}

package trials

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/hog"
)

func TestWhatAStampedeMustNotMeetIsNoticed(t *testing.T) {
	job := func(id uint64, state reprisev1.JobState) *reprisev1.Job {
		return &reprisev1.Job{Id: id, RequestId: "hog-0", State: state}
	}
	type jobs = []*reprisev1.Job
	one, accepted := jobs{job(1, succeeded)}, hog.Request{Jobs: []uint64{1}, Sent: 2, Refused: 1}
	for _, c := range []struct {
		want     string
		request  hog.Request
		jobs     jobs
		messages int
	}{
		{"", accepted, one, hog.RequestMessages},
		{"", hog.Request{Sent: 2, Refused: 1}, one, 1}, // The other attempt was cut short.
		{"got two jobs", accepted, jobs{job(1, succeeded), job(2, succeeded)}, hog.RequestMessages},
		{"got two jobs", hog.Request{Jobs: []uint64{1, 2}, Sent: 2}, one, hog.RequestMessages},
		{"has not succeeded", accepted, nil, hog.RequestMessages},
		{"has not succeeded", accepted, jobs{job(1, failed)}, hog.RequestMessages},
		{"repeat was refused", hog.Request{Jobs: []uint64{1}, Sent: 2, Refused: 1, RefusedRepeat: "busy"}, one, hog.RequestMessages},
		{"only ever refused", hog.Request{Sent: 2, Refused: 2}, one, 0},
		{"without a time to retry", hog.Request{Sent: 1, Refused: 1, Unhinted: 1}, nil, 0},
		{"lost messages", accepted, one, hog.RequestMessages - 1},
		{"arrived twice", accepted, one, hog.RequestMessages + 1},
	} {
		s := &stampede{recorder: trace.NewRecorder("", 0), order: &hog.Order{Name: "hog"}, requests: []*hog.Request{&c.request}}
		s.judgeRefusals()
		s.judgeStarts(c.jobs)
		s.judgeMessages(map[string]int{"0": c.messages})
		found := slices.DeleteFunc(s.recorder.Trace().Trials, func(trial trace.Trial) bool { return trial.Check == trace.Timing || trial.Want == trial.Got })
		if len(found) != min(1, len(c.want)) || len(found) == 1 && !strings.Contains(found[0].What, c.want) {
			t.Errorf("%+v with the jobs %v and %d messages: found %v, want %q", c.request, c.jobs, c.messages, found, c.want)
		}
	}
}

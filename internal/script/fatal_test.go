package script

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestAContinuationTriesAgainWhatItsScriptMayHaveFailedOf(t *testing.T) {
	refused := record.Entry{Place: record.Place{Strand: record.MainStrand, Position: 1}, Op: record.OpCall, Answer: `{"refused":{}}`}
	r := &record.Record{
		Entries: []record.Entry{
			submitAt(record.MainStrand, 0, "retried"), refused, submitAt(record.MainStrand, 2, "retried"),
			submitAt(record.MainStrand, 3, "left"), submitAt(record.MainStrand, 4, "sound"), refused,
		},
		Replies: map[int64][]string{1: {`{"error":"outcome_unknown"}`}, 4: {`{"error":"outcome_unknown"}`}},
	}
	r.Entries[5].Position = 5
	for failure, want := range map[string]string{"": "......", "AssertionError": "...F.F"} {
		r.End = &record.End{Error: failure}
		got, fatal := "", fatalAnswers(r)
		for _, e := range r.Entries {
			got += map[bool]string{true: "F", false: "."}[fatal[e.Place]]
		}
		if got != want {
			t.Errorf("after %q, it tries %s again, want %s", failure, got, want)
		}
	}
}

func TestAContinuationRunsEachThreadsLastFailedCommandsAgain(t *testing.T) {
	const main, step, thread = record.MainStrand, record.MainStrand + "/fit.0", record.MainStrand + "/thread:.0"
	for name, c := range map[string]struct {
		// Each batch has a strand and an error.
		batches       [][2]string
		failure, want string
	}{
		"it died of an outage":           {[][2]string{{main, ""}, {main, "revoked"}, {main, "cancelled"}}, "ValueError", ".FF"},
		"it gave up in good order":       {[][2]string{{main, ""}, {main, "window_ended"}}, "", ".F"},
		"it got over the first":          {[][2]string{{main, "revoked"}, {main, ""}, {main, "revoked"}}, "DeviceError: revoked", "..F"},
		"it looked at the outcome later": {[][2]string{{main, "revoked"}, {main, ""}}, "DeviceError: revoked", "F."},
		"it went on after a step":        {[][2]string{{step, "revoked"}, {main, ""}}, "ValueError", ".."},
		"only another thread went on":    {[][2]string{{thread, "revoked"}, {main, ""}}, "ValueError", "F."},
	} {
		r := &record.Record{End: &record.End{Error: c.failure}, Replies: map[int64][]string{}}
		for i, batch := range c.batches {
			e := submitAt(batch[0], i, fmt.Sprint(i))
			r.Entries, r.Replies[e.Tag()] = append(r.Entries, e), []string{fmt.Sprintf(`{"index":0,"total":1,"error":%q}`, batch[1])}
		}
		// A session that is left by an exception cancels what it has.
		r.Entries = append(r.Entries, record.Entry{Place: record.Place{Strand: main, Position: 8}, Op: record.OpStep},
			record.Entry{Place: record.Place{Strand: main, Position: 9}, Op: record.OpCancel})
		got, fatal := "", fatalAnswers(r)
		for _, e := range r.Entries[:len(c.batches)] {
			got += map[bool]string{true: "F", false: "."}[fatal[e.Place]]
		}
		if got != c.want {
			t.Errorf("%s: it tries %s again, want %s", name, got, c.want)
		}
	}
}

func TestAChangedScriptIsGivenNoCancellationThatItDidNotMake(t *testing.T) {
	batch := submitAt(record.MainStrand, 0, "cut short")
	old := &record.Record{
		Manifest: &record.Manifest{Main: "a.py", Files: []record.File{{Name: "a.py", SHA256: "old"}}},
		Entries:  []record.Entry{batch, submitAt(record.MainStrand, 1, "sound")},
		Replies:  map[int64][]string{batch.Tag(): {`{"index":0,"total":1,"error":"cancelled"}`}},
	}
	for hash, runsAgain := range map[string]bool{"old": false, "new": true} {
		l := lenderOf(old, nil)
		if l.doubtCancels(&record.Manifest{Main: "a.py", Files: []record.File{{Name: "a.py", SHA256: hash}}}); l.fatal[batch.Place] != runsAgain {
			t.Errorf("the %s script runs the batch again: %t", hash, !runsAgain)
		}
	}
	h := &host{changed: true, record: old, playback: newPlayback(old.Entries)}
	if h.mayDo(&record.Entry{Op: record.OpClose}) || !h.mayDo(&record.Entry{Op: record.OpClose, Session: 7}) {
		t.Error("a rerun may close just the sessions in which nothing was cancelled")
	}
}

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// setBack takes every disk back to before a job booked, and ends the control lane with an input, as a restore does.
func setBack(t *testing.T, control *journalpb.Control) (w *world, repeats []string) {
	return setBackRole(t, "sleeps first", 6*time.Second, control, func(*world) {})
}

func setBackRole(t *testing.T, role string, lasts time.Duration, control *journalpb.Control, prepare func(*world)) (w *world, repeats []string) {
	w = cast(0, map[time.Duration]string{500: role})
	prepare(w)
	w.faultsEnd = 4 * time.Second
	w.net.After(time.Second, func() {
		for _, n := range w.machines() {
			backup := n.Disk().Clone()
			w.net.After(time.Second, func() {
				n.Crash()
				n.Disk().Restore(backup)
				w.net.After(100*time.Millisecond, n.Start)
			})
		}
		w.net.After(1050*time.Millisecond, func() { w.endControlLane(t, control) })
	})
	w.start()
	w.net.Run(lasts)
	for _, v := range w.result.Violations {
		if v.Promise == Delivery {
			repeats = append(repeats, v.Detail)
		}
	}
	return w, repeats
}

// endControlLane gives each stopped replica the longest log of the control lane, and then an input.
func (w *world) endControlLane(t *testing.T, control *journalpb.Control) {
	const lane = model.ControlLane
	var logs []*wal.Log
	for _, m := range w.journals {
		log, err := wal.Open(m.Disk(), wal.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		if log.Last(lane) > 0 {
			logs = append(logs, log)
		}
	}
	best := slices.MaxFunc(logs, func(a, b *wal.Log) int { return int(a.Last(lane)) - int(b.Last(lane)) })
	in := model.Input{Kind: model.KindControl, Source: model.SourceOf(w.journals[0].ID(), 0), Body: model.Marshal(control)}
	last := wal.Entry{Index: best.Last(lane) + 1, Term: best.State(lane).Term + 1, Data: in.Append(nil)}
	for _, log := range logs {
		state := log.State(lane)
		state.Term, state.Vote = last.Term, 0
		write := &wal.Write{Lane: lane, State: &state}
		for entry, err := range best.Range(lane, log.Last(lane)+1, last.Index) {
			if write.Entries = append(write.Entries, entry); err != nil {
				t.Fatal(err)
			}
		}
		if write.Entries = append(write.Entries, last); log.Seed(write) != nil {
			t.Fatal("cannot write the log")
		}
	}
}

func TestACommandOfAStretchThatWasLostDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	w, repeats := setBack(t, &journalpb.Control{Kind: &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: []uint32{0}}}})
	job := w.client.jobs[len(w.client.jobs)-1].job
	if len(repeats) > 0 || len(w.devices.runs) != 1 || job.State != reprisev1.JobState_JOB_STATE_TERMINATED {
		t.Errorf("%d commands ran, and the job is %v: %q", len(w.devices.runs), job.State, repeats)
	}
}

// The planted bug is a restore that does not tell the grid.
func TestACommandThatRunsAgainAfterALossIsNoticed(t *testing.T) {
	t.Parallel()
	if _, repeats := setBack(t, new(journalpb.Control)); !strings.Contains(strings.Join(repeats, "\n"), "twice") {
		t.Errorf("the violations are %q", repeats)
	}
}

// The job's first command runs in the lost stretch. Its second runs only if its owner says so, and the first never again.
func TestAHeldWindowOpensOnlyOnceItsJobIsConfirmed(t *testing.T) {
	t.Parallel()
	for confirmed, want := range map[bool]reprisev1.JobState{false: reprisev1.JobState_JOB_STATE_TERMINATED, true: reprisev1.JobState_JOB_STATE_SUCCEEDED} {
		job := func(w *world) *reprisev1.Job { return w.client.jobs[len(w.client.jobs)-1].job }
		loss := &journalpb.Control{Kind: &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: []uint32{0}}}}
		w, repeats := setBackRole(t, "works now and later", 12*time.Second, loss, func(w *world) {
			w.net.After(7*time.Second, func() {
				if confirmed {
					w.client.control(&journalpb.Control{Kind: &journalpb.Control_Confirmation{Confirmation: &journalpb.Confirmation{Job: job(w).Id}}})
				}
			})
		})
		if runs := len(w.devices.runs); len(repeats) > 0 || (runs == 2) != confirmed || runs == 0 || job(w).State != want {
			t.Errorf("confirmed %t: %d commands ran, and the job is %v: %q", confirmed, runs, job(w).State, repeats)
		}
	}
}

package judge

import (
	"cmp"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// checkViews demands that after every response, a reader has seen a prefix of the final log,
// and all of it through the epoch that the response named.
func (j *judge) checkViews() {
	byJob := map[uint64][]trace.Entry{0: j.Log}
	for i, e := range j.Log {
		if e.Job != 0 {
			byJob[e.Job] = append(byJob[e.Job], e)
		}
		if i > 0 {
			before := j.Log[i-1]
			inOrder := cmp.Or(cmp.Compare(before.Epoch, e.Epoch), cmp.Compare(before.Job, e.Job), cmp.Compare(before.Part, e.Part)) <= 0
			j.expect(trace.Telemetry, inOrder && before.Time <= e.Time, "the log goes back at epoch %d, job %d", e.Epoch, e.Job)
		}
	}
	for _, v := range j.Views {
		j.expect(trace.Telemetry, v.Problem == "", "%s was stopped: %s", v.Reader, v.Problem)
		log := byJob[v.Job]
		var seen trace.Mark
		for _, mark := range v.Marks {
			if mark.Records > len(log) && mark.Through > j.LastEpoch {
				break // The reader outlasted the run.
			}
			for ; seen.Records < min(mark.Records, len(log)); seen.Records++ {
				seen.Running = trace.Fold(seen.Running, log[seen.Records].Hash)
			}
			prefix := seen.Records == mark.Records && seen.Running == mark.Running
			if !j.expect(trace.Telemetry, prefix, "%s of job %d: its first %d records, through epoch %d, are not the log's", v.Reader, v.Job, mark.Records, mark.Through) ||
				!j.expect(trace.Telemetry, seen.Records == len(log) || log[seen.Records].Epoch > mark.Through,
					"%s of job %d was told that nothing was missing through epoch %d, but something was", v.Reader, v.Job, mark.Through) {
				break
			}
		}
	}
}

// checkBulk works out every value of the bulk telemetry afresh.
func (j *judge) checkBulk() {
	next := map[uint64]uint64{}
	for _, e := range j.Log {
		t := e.Record.GetTelemetry()
		if t.GetName() != trace.Bulk || j.jobs[e.Job] == nil {
			j.verdict.Records += max(1, len(t.GetInts())+len(t.GetFloats()))
			continue
		}
		var running uint64
		for range t.Ints[0] {
			running = trace.Fold(running, trace.Mix(next[e.Job]))
			next[e.Job]++
		}
		j.verdict.Records += int(t.Ints[0])
		j.expect(trace.Telemetry, running == uint64(t.Ints[1]), "job %d, epoch %d: the bulk telemetry has a gap or a wrong value", e.Job, e.Epoch)
	}
}

// checkReplays demands that every replay matched, and that those of the grid agree with each other.
// No copy is made wrong here, so none may have been outvoted: replay would excuse what that copy did.
func (j *judge) checkReplays() {
	for _, e := range j.Log {
		if f := e.Record.GetFault(); f != nil {
			j.expect(trace.Replay, f.Reason != reprisev1.Reason_REASON_DIVERGENCE, "a divergence was recorded in epoch %d: %s", e.Epoch, f.Detail)
		}
	}
	var hash string
	for _, r := range j.Replays {
		if j.expect(trace.Replay, r.Problem == "" && r.Epochs > 0, "replay of job %d from epoch %d verified %d epochs: %s", r.Job, r.From, r.Epochs, r.Problem) && r.Job == 0 {
			hash = cmp.Or(hash, r.Hash)
			j.expect(trace.Replay, r.Hash == hash, "replay from epoch %d on %d workers ends with another hash", r.From, r.Workers)
		}
	}
}

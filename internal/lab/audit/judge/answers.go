package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// RefuseWithin is how long a node without a majority may take to say so.
const RefuseWithin = 2 * time.Second

// checkSaved demands one copy in the journal of every acknowledged input and submission.
func (j *judge) checkSaved() {
	for _, in := range j.Inputs {
		j.expect(trace.Saved, len(in.Epochs) == 1 || len(in.Epochs) == 0 && in.Acknowledged == 0,
			"input %d from %s, acknowledged at %v, is in the journal %d times", in.Tag, in.Sender, in.Acknowledged, len(in.Epochs))
		j.expect(trace.Recovery, in.Acknowledged != 0 || in.Excused, "input %d from %s, sent at %v, was never acknowledged", in.Tag, in.Sender, in.Sent)
	}
	for _, job := range j.Jobs {
		j.expect(trace.Saved, slices.Equal(j.Listed[job.RequestID], []uint64{job.ID}),
			"job %d was acknowledged, but its request has the jobs %v", job.ID, j.Listed[job.RequestID])
	}
}

// checkSilences demands that a node refuses when it has no majority, or no room.
func (j *judge) checkSilences() {
	for _, f := range j.Faults {
		for _, s := range f.Silences {
			for _, p := range j.Probes {
				if p.Endpoint != s.Endpoint || p.Asked < s.From || p.Asked > s.To || !p.Write && !s.Reads {
					continue
				}
				if p.Answered <= s.To {
					j.expect(trace.Saved, p.Error != "", "during %s, node %d answered at %v and should have refused (write: %t)", f.Name, p.Endpoint+1, p.Answered, p.Write)
				}
				took := min(p.Answered, s.To) - p.Asked
				j.expect(trace.Timing, took <= RefuseWithin, "during %s, node %d took %v or more to refuse (write: %t)", f.Name, p.Endpoint+1, took, p.Write)
			}
		}
	}
}

// checkReplies compares each reply, which commits to its time and to all deliveries before it, with the final log.
func (j *judge) checkReplies() {
	for _, r := range j.Replies {
		var outcomes []outcome
		if in := j.inputs[r.Tag]; in != nil {
			outcomes = j.outcomes[entryOf(in)]
		}
		agrees := slices.ContainsFunc(outcomes, func(o outcome) bool { return o.count == r.Count && j.tallies[o.cell].had(r.State) })
		j.expect(trace.Answers, agrees, "the reply to input %d, at %v, had %+v, which does not follow from the log: %+v", r.Tag, r.At, r.State, outcomes)
	}
}

// lossReach is how far apart in time a reply may be from what excuses its loss: a relay keeps it for a minute.
const lossReach = 70 * time.Second

// checkLostReplies demands every reply that a program sent. A session reads those that it missed from the log. A provider may
// miss one only if it was told, or killed.
func (j *judge) checkLostReplies() {
	replied := map[int64]bool{}
	for _, r := range j.Replies {
		replied[r.Tag] = true
	}
	for _, in := range j.Inputs {
		if outcomes := j.outcomes[entryOf(in)]; len(outcomes) == 0 || outcomes[0].count == 0 || strings.HasPrefix(in.Sender, "probe") {
			continue
		}
		excused := false
		if !replied[in.Tag] {
			j.verdict.LostReplies++
			saved := max(in.Sent, in.Acknowledged)
			excused = in.Reservation != 0 && slices.ContainsFunc(j.Warned[in.Sender], func(at time.Duration) bool { return at >= in.Sent && at < saved+lossReach })
		}
		j.expect(trace.Delivery, replied[in.Tag] || excused, "the reply to input %d from %s, sent at %v, never came, and nothing said so", in.Tag, in.Sender, in.Sent)
	}
}

// stage orders the states that a job passes through.
func stage(state reprisev1.JobState) int {
	switch {
	case client.Final(state):
		return 3
	case state > reprisev1.JobState_JOB_STATE_RUNNING:
		return 2
	default:
		return int(state)
	}
}

// checkSightings demands that no answer is older than one given before it was asked for, and that a final state stays.
func (j *judge) checkSightings() {
	sightings := slices.SortedFunc(slices.Values(j.Sightings), func(a, b trace.Sighting) int { return cmp.Compare(a.Answered, b.Answered) })
	// reached holds when each job was first seen at each stage.
	reached := map[uint64][4]time.Duration{}
	for _, s := range sightings {
		times := reached[s.Job]
		stale := slices.ContainsFunc(times[stage(s.State)+1:], func(at time.Duration) bool { return at != 0 && at < s.Asked })
		j.expect(trace.Answers, !stale, "at %v, job %d was said to be %v, which is stale", s.Answered, s.Job, s.State)
		times[stage(s.State)] = cmp.Or(times[stage(s.State)], s.Answered)
		reached[s.Job] = times

		if first, seen := j.final[s.Job]; seen && client.Final(s.State) {
			j.expect(trace.Answers, first.State == s.State && first.Result == s.Result,
				"job %d ended as %v %s, and later as %v %s", s.Job, first.State, first.Result, s.State, s.Result)
		} else if client.Final(s.State) {
			j.final[s.Job] = s
		}
	}
}

// checkResults compares what each job returned with its logged deliveries.
func (j *judge) checkResults() {
	for _, job := range j.Jobs {
		end, ended := j.final[job.ID]
		j.expect(trace.Recovery, ended, "job %d never ended", job.ID)
		if l := j.tallies[cell{job.ID, 0}]; l != nil && end.State == reprisev1.JobState_JOB_STATE_SUCCEEDED {
			want := fmt.Sprintf(`"%d %#x"`, l.count, l.chain)
			j.expect(trace.Answers, end.Result == want, "job %d returned %s, but its deliveries give %s", job.ID, end.Result, want)
		}
	}
}

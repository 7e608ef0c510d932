package judge

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

type cell struct {
	job  uint64
	part uint32
}

// message is one step of an input's route.
type message struct {
	tag  int64
	kind reprisev1.MessageKind
}

func entryOf(in *trace.Input) message {
	if in.Reservation != 0 {
		return message{in.Tag, kindResult}
	}
	return message{in.Tag, kindClient}
}

// destination returns the part that an input is for, and the id by which that part knows a result's reservation.
func (j *judge) destination(in *trace.Input) (at cell, reservation uint64) {
	if job := j.jobs[in.Job]; job != nil && job.Spread && in.Reservation != 0 {
		if part := uint32(trace.Key(in.Tag) % uint64(job.Parts)); part != in.Part {
			return cell{in.Job, part}, uint64(in.Part+1)<<48 | in.Reservation
		}
	}
	return cell{in.Job, in.Part}, in.Reservation
}

// outcome is a logged delivery or rejection.
type outcome struct {
	cell
	epoch uint64
	// reason is set for a rejection, and count is the tally's after a delivery.
	reason reprisev1.Reason
	count  uint64
}

// tally is the state that a part must have, worked out from its logged deliveries.
type tally struct {
	count, chain uint64
	// taken holds the messages in the order of their delivery, and states the state after each.
	taken  []message
	states []trace.State
	// owed is the telemetry that the program must write next.
	owed       []int64
	terminated map[uint64]bool
}

// had reports whether the part was ever in a state. The program's clock is a float, and so rounds.
func (l *tally) had(s trace.State) bool {
	if l == nil || s.Count == 0 || s.Count > uint64(len(l.states)) {
		return false
	}
	logged := l.states[s.Count-1]
	return logged.Chain == s.Chain && max(logged.Micros-s.Micros, s.Micros-logged.Micros) <= 1
}

// readCells runs the audit's program in outline, over what the log says that each part took.
func (j *judge) readCells() {
	for _, e := range j.Log {
		if j.jobs[e.Job] == nil {
			continue
		}
		at := cell{e.Job, e.Part}
		if j.tallies[at] == nil {
			j.tallies[at] = &tally{chain: j.jobs[e.Job].Salt, terminated: map[uint64]bool{}}
		}
		l := j.tallies[at]
		switch r := e.Record.Kind.(type) {
		case *reprisev1.Record_Delivery:
			j.expect(trace.Delivery, !l.terminated[r.Delivery.Process], "job %d: a delivery in epoch %d to a terminated process", e.Job, e.Epoch)
			j.deliver(l, outcome{cell: at, epoch: e.Epoch}, e.Time, r.Delivery)
		case *reprisev1.Record_Rejection:
			if m := (message{r.Rejection.Tag, r.Rejection.Kind}); j.inputs[m.tag] != nil {
				j.expect(trace.Delivery, r.Rejection.Reason != 0, "input %d was rejected without a reason", m.tag)
				j.outcomes[m] = append(j.outcomes[m], outcome{cell: at, epoch: e.Epoch, reason: r.Rejection.Reason})
			}
		case *reprisev1.Record_Escalation:
			if r.Escalation.Action == terminate {
				l.terminated[r.Escalation.Process] = true
			}
		case *reprisev1.Record_Telemetry:
			if r.Telemetry.Name == "link" {
				j.expect(trace.Telemetry, slices.Equal(r.Telemetry.Ints, l.owed),
					"job %d, epoch %d: the log has the link %v, but the deliveries give %v", e.Job, e.Epoch, r.Telemetry.Ints, l.owed)
				l.owed = nil
			}
		}
	}
	for at, l := range j.tallies {
		j.expect(trace.Telemetry, l.owed == nil, "job %d: the link %v is missing", at.job, l.owed)
	}
}

func (j *judge) deliver(l *tally, o outcome, at int64, d *reprisev1.Delivery) {
	m := message{d.Tag, d.Kind}
	if d.Command != 0 || d.Kind > kindAnswer || d.Tag == trace.News {
		return
	}
	in := j.inputs[m.tag]
	if !j.expect(trace.Delivery, in != nil, "job %d took a %v with tag %d, which nobody sent", o.job, m.kind, m.tag) {
		return
	}
	if d.Kind == kindResult {
		_, known := j.destination(in)
		j.expect(trace.Delivery, d.Sender == known, "result %d of reservation %d came as one of %d", m.tag, known, d.Sender)
	}
	o.reason = d.Error
	if d.Error == 0 && (m.kind != kindClient || trace.OpOf(m.tag) != trace.Crash) {
		j.expect(trace.Telemetry, l.owed == nil, "job %d: the link %v is missing", o.job, l.owed)
		_, sum := trace.Payload(m.tag)
		l.count, l.chain, l.taken = l.count+1, trace.Fold(l.chain, sum), append(l.taken, m)
		l.owed = []int64{m.tag, int64(l.count), int64(l.chain)}
		o.count, l.states = l.count, append(l.states, trace.State{Count: l.count, Chain: l.chain, Micros: at / int64(time.Microsecond)})
	}
	j.outcomes[m] = append(j.outcomes[m], o)
}

// checkInputs follows every input, and every message that it causes, to exactly one outcome.
func (j *judge) checkInputs() {
	for _, in := range j.Inputs {
		job := j.jobs[in.Job]
		at, _ := j.destination(in)
		if at.part != in.Part {
			j.verdict.Spread++
		}
		entry, op := j.once(entryOf(in), at, len(in.Epochs) > 0), trace.OpOf(in.Tag)
		taken := entry != nil && entry.reason == 0
		if entry != nil && !taken {
			j.verdict.Rejected++
			revoked := j.revoked[window{cell{in.Job, in.Part}, in.Reservation}]
			j.expect(trace.Delivery, entry.reason == reprisev1.Reason_REASON_JOB_ENDED || revoked,
				"input %d to job %d was rejected with %v", in.Tag, in.Job, entry.reason)
		}
		if taken {
			// These jobs never run out of fuel, so nothing but the journal decides the epoch, however late the input.
			j.expect(trace.Delivery, slices.Contains(in.Epochs, entry.epoch),
				"input %d was delivered in epoch %d, but the journal has it in %v", in.Tag, entry.epoch, in.Epochs)
		}
		if job == nil {
			continue
		}
		j.once(message{in.Tag, kindMessage}, cell{in.Job, (in.Part + 1) % uint32(job.Parts)}, taken && op == trace.Forward)
		j.once(message{in.Tag, kindCall}, cell{job.Service, 0}, taken && op == trace.Call)
		j.once(message{in.Tag, kindAnswer}, at, taken && op == trace.Call)
	}
}

// once demands one outcome in that part for a message that was sent, and none for one that was not.
func (j *judge) once(m message, at cell, sent bool) *outcome {
	outcomes := j.outcomes[m]
	if !sent && len(outcomes) == 0 {
		return nil
	}
	if !j.expect(trace.Delivery, sent, "%v %d was never sent, but has the outcomes %+v", m.kind, m.tag, outcomes) ||
		!j.expect(trace.Delivery, len(outcomes) == 1 && outcomes[0].cell == at,
			"%v %d to job %d, part %d has %d outcomes: %+v", m.kind, m.tag, at.job, at.part, len(outcomes), outcomes) {
		return nil
	}
	return &outcomes[0]
}

// checkOrder demands that a part takes each stream in order, and no message before one that was acknowledged before it was sent.
func (j *judge) checkOrder() {
	type stream struct {
		kind        reprisev1.MessageKind
		sender      string
		from        cell
		reservation uint64
	}
	for at, l := range j.tallies {
		latest := map[stream]uint64{}
		var lastSent time.Duration
		for _, m := range l.taken {
			in := j.inputs[m.tag]
			s, position := stream{m.kind, in.Sender, cell{in.Job, in.Part}, in.Reservation}, uint64(m.tag)
			if entry := j.outcomes[entryOf(in)]; m != entryOf(in) && len(entry) > 0 {
				s.sender, position = "", entry[0].count
			}
			j.expect(trace.Delivery, position > latest[s], "job %d took %v %d out of its stream's order", at.job, m.kind, m.tag)
			latest[s] = position
			if m.kind == kindClient {
				j.expect(trace.Delivery, in.Acknowledged == 0 || in.Acknowledged > lastSent,
					"job %d took message %d after one that was sent once it had been acknowledged", at.job, m.tag)
				lastSent = max(lastSent, in.Sent)
			}
		}
	}
	// A job that has begun to refuse messages never takes a later one.
	refusing := map[stream]bool{}
	for _, in := range j.Inputs {
		if outcomes := j.outcomes[message{in.Tag, kindClient}]; len(outcomes) > 0 && trace.OpOf(in.Tag) != trace.Crash {
			s, rejected := stream{sender: in.Sender, from: outcomes[0].cell}, outcomes[0].reason != 0
			j.expect(trace.Delivery, rejected || !refusing[s], "job %d took message %d after rejecting one before it", in.Job, in.Tag)
			refusing[s] = rejected
		}
	}
}

// checkCommands demands that a command has exactly one outcome, and that devices start only those of the log, at most once.
func (j *judge) checkCommands() {
	type place struct {
		window
		number uint64
	}
	logged, started := map[place]bool{}, map[place]bool{}
	type command struct {
		cell
		id uint64
	}
	outcomes := map[command]int{}
	var sent []command
	for _, e := range j.Log {
		at := cell{e.Job, e.Part}
		if s := e.Record.GetSent(); s.GetReservation() != 0 && j.jobs[e.Job] != nil {
			sent = append(sent, command{at, uint64(s.Tag)})
			logged[place{window{at, s.GetReservation()}, s.Number}] = true
		}
		outcomes[command{at, e.Record.GetDelivery().GetCommand() + e.Record.GetRejection().GetCommand()}]++
	}
	for _, c := range sent {
		j.expect(trace.Delivery, outcomes[c] == 1, "command %d of job %d has %d outcomes", c.id, c.job, outcomes[c])
	}
	for _, c := range j.Commands {
		p := place{window{cell{c.Job, c.Part}, c.Reservation}, c.Number}
		j.expect(trace.Delivery, !started[p], "a device was told twice to start %+v", c)
		j.expect(trace.Answers, logged[p], "a device started a command that is not in the log: %+v", c)
		if started[p] = true; c.State != (trace.State{}) {
			j.expect(trace.Answers, j.tallies[p.cell].had(c.State), "a device started a command from a state that the log does not give: %+v", c)
		}
	}
}

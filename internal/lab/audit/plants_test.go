package audit

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/audit/judge"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// plant makes a sound trace look as it would if the cluster had a bug.
type plant struct {
	name    string
	check   trace.Check
	finding string
	plant   func(*trace.Trace)
}

// shallowCopy shares only what the pointers in a trace point to. Use own before changing that.
func shallowCopy(t *trace.Trace) *trace.Trace {
	c := *t
	c.Inputs, c.Replies, c.Log, c.Views = slices.Clone(t.Inputs), slices.Clone(t.Replies), slices.Clone(t.Log), slices.Clone(t.Views)
	c.Sightings, c.Probes, c.Commands, c.Faults = slices.Clip(t.Sightings), slices.Clip(t.Probes), slices.Clip(t.Commands), slices.Clip(t.Faults)
	return &c
}

func own[T any](items []*T, test func(*T) bool) *T {
	i := slices.IndexFunc(items, test)
	items[i] = new(*items[i])
	return items[i]
}

func find(t *trace.Trace, test func(trace.Record) bool) int {
	return slices.IndexFunc(t.Log, func(e trace.Entry) bool { return test(e.Record) })
}

func ownRecord(t *trace.Trace, test func(trace.Record) bool) *reprisev1.Record {
	e := &t.Log[find(t, test)]
	e.Record.Record = proto.CloneOf(e.Record.Record)
	return e.Record.Record
}

func drop(t *trace.Trace, test func(trace.Record) bool) {
	i := find(t, test)
	t.Log = slices.Delete(t.Log, i, i+1)
}

func delivery(kind reprisev1.MessageKind) func(trace.Record) bool {
	return func(r trace.Record) bool {
		return r.GetDelivery().GetKind() == kind && r.GetDelivery().GetTag() > 1<<32
	}
}

func telemetry(name string) func(trace.Record) bool {
	return func(r trace.Record) bool { return r.GetTelemetry().GetName() == name }
}

func acknowledged(in *trace.Input) bool {
	return in.Acknowledged != 0 && strings.HasPrefix(in.Sender, "probe")
}

func mergedView(t *trace.Trace) *trace.View {
	v := own(t.Views, func(v *trace.View) bool { return v.Job == 0 && len(v.Marks) > 20 })
	v.Marks = slices.Clone(v.Marks)
	return v
}

func lastSighting(t *trace.Trace, state reprisev1.JobState) trace.Sighting {
	s := t.Sightings[slices.IndexFunc(t.Sightings, func(s trace.Sighting) bool { return s.State == state })]
	s.Asked, s.Answered = time.Hour, time.Hour
	return s
}

// afterGrant has the grid log a changed copy of its first grant, which is of a fixed window.
func afterGrant(change func(*reprisev1.ReservationEvent)) func(*trace.Trace) {
	return func(t *trace.Trace) {
		granted := func(r trace.Record) bool {
			return r.GetReservation().GetKind() == reprisev1.ReservationEvent_KIND_GRANTED && r.GetReservation().End-r.GetReservation().Start > int64(time.Second)
		}
		i := find(t, granted)
		original := t.Log[i]
		change(ownRecord(t, granted).GetReservation())
		t.Log = slices.Insert(t.Log, i, original)
	}
}

// loseReply drops the reply to the first such input that had one and every notice, in a fault of several nodes.
func loseReply(such func(*trace.Input) bool) func(*trace.Trace) {
	return func(t *trace.Trace) {
		lost := t.Replies[slices.IndexFunc(t.Replies, func(r trace.Reply) bool {
			return slices.ContainsFunc(t.Inputs, func(in *trace.Input) bool { return in.Tag == r.Tag && such(in) })
		})]
		t.Replies, t.Warned = slices.DeleteFunc(t.Replies, func(r trace.Reply) bool { return r.Tag == lost.Tag }), nil
		t.Faults = []*trace.Fault{{Name: "several nodes", End: lost.At}}
	}
}

const (
	moved      = reprisev1.ReservationEvent_KIND_MOVED
	fromClient = reprisev1.MessageKind_MESSAGE_KIND_CLIENT
	fromDevice = reprisev1.MessageKind_MESSAGE_KIND_RESULT
)

var plants = []plant{
	{"an acknowledged input is lost", trace.Saved, "in the journal 0 times", func(t *trace.Trace) { own(t.Inputs, acknowledged).Epochs = nil }},
	{"a retry is saved twice", trace.Saved, "in the journal 2 times", func(t *trace.Trace) {
		in := own(t.Inputs, acknowledged)
		in.Epochs = slices.Repeat(in.Epochs, 2)
	}},
	{"a submission is lost", trace.Saved, "its request has the jobs []", func(t *trace.Trace) { t.Listed = nil }},
	{"a cut-off node acknowledges", trace.Saved, "should have refused", func(t *trace.Trace) {
		s := own(t.Faults, func(f *trace.Fault) bool { return len(f.Silences) > 0 }).Silences[0]
		t.Probes = append(t.Probes, trace.Probe{Endpoint: s.Endpoint, Write: true, Asked: s.From, Answered: s.To})
	}},
	{"a message vanishes", trace.Delivery, "has 0 outcomes", func(t *trace.Trace) { drop(t, delivery(fromClient)) }},
	{"a session misses a reply", trace.Delivery, "never came, and nothing said so", loseReply(func(in *trace.Input) bool { return in.Reservation == 0 })},
	{"an agent misses a reply", trace.Delivery, "never came, and nothing said so", loseReply(func(in *trace.Input) bool { return in.Reservation != 0 })},
	{"a call vanishes", trace.Delivery, "has 0 outcomes", func(t *trace.Trace) { drop(t, delivery(reprisev1.MessageKind_MESSAGE_KIND_CALL)) }},
	{"a result comes twice", trace.Delivery, "out of its stream's order", func(t *trace.Trace) {
		i := find(t, delivery(fromDevice))
		t.Log = slices.Insert(t.Log, i, t.Log[i])
	}},
	{"a message is overtaken", trace.Delivery, "after one that was sent once it had been acknowledged", func(t *trace.Trace) {
		own(t.Inputs, acknowledged).Sent = time.Hour
	}},
	{"a failed step's send escapes", trace.Delivery, "was never sent", func(t *trace.Trace) {
		ownRecord(t, func(r trace.Record) bool {
			return delivery(fromClient)(r) && trace.OpOf(r.GetDelivery().Tag) != trace.Forward
		}).GetDelivery().Kind = reprisev1.MessageKind_MESSAGE_KIND_MESSAGE
	}},
	{"the wall clock picks an input's epoch", trace.Delivery, "but the journal has it in", func(t *trace.Trace) {
		own(t.Inputs, acknowledged).Epochs = []uint64{t.LastEpoch}
	}},
	{"a terminated process takes a message", trace.Delivery, "to a terminated process", func(t *trace.Trace) {
		e := t.Log[find(t, func(r trace.Record) bool { return r.GetEscalation().GetAction() == reprisev1.Action_ACTION_TERMINATE })]
		e.Record.Record = &reprisev1.Record{Kind: &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{Process: e.Record.GetEscalation().Process}}}
		t.Log = append(t.Log, e)
	}},
	{"a command runs twice", trace.Delivery, "told twice", func(t *trace.Trace) { t.Commands = append(t.Commands, t.Commands[0]) }},
	{"a command has no outcome", trace.Delivery, "command ", func(t *trace.Trace) {
		drop(t, func(r trace.Record) bool { return r.GetDelivery().GetCommand() != 0 })
	}},
	{"a job runs another's program", trace.Telemetry, "but the deliveries give", func(t *trace.Trace) {
		t.Jobs = slices.Clone(t.Jobs)
		own(t.Jobs, func(job *trace.Job) bool { return job.Salt != 0 }).Salt = 0
	}},
	{"results are not spread", trace.Delivery, "came as one of", func(t *trace.Trace) {
		ownRecord(t, func(r trace.Record) bool { return delivery(fromDevice)(r) && r.GetDelivery().Sender >= 1<<48 }).GetDelivery().Sender &= 1<<48 - 1
	}},
	{"a part does not know of a spread window", trace.Delivery, "was rejected with REASON_UNKNOWN_RESERVATION", func(t *trace.Trace) {
		t.Log = slices.DeleteFunc(t.Log, func(e trace.Entry) bool {
			return e.Record.GetReservation().GetKind() == reprisev1.ReservationEvent_KIND_REVOKED
		})
		r := ownRecord(t, delivery(fromDevice))
		r.Kind = &reprisev1.Record_Rejection{Rejection: &reprisev1.Rejection{
			Kind: fromDevice, Tag: r.GetDelivery().Tag, Reason: reprisev1.Reason_REASON_UNKNOWN_RESERVATION,
		}}
	}},
	{"a device is booked twice", trace.Calendar, "two windows overlap", afterGrant(func(r *reprisev1.ReservationEvent) { r.Id = 0 })},
	{"a window is granted too late", trace.Calendar, "without notice", afterGrant(func(r *reprisev1.ReservationEvent) { r.Start = 0 })},
	{"a fixed window moves", trace.Calendar, "not movable", afterGrant(func(r *reprisev1.ReservationEvent) { r.Kind = moved })},
	{"a move stretches a window", trace.Calendar, "earlier and whole", afterGrant(func(r *reprisev1.ReservationEvent) { r.Kind, r.Start = moved, r.Start-1 })},
	{"a command runs where its window was before it moved", trace.Calendar, "outside its window", func(t *trace.Trace) {
		t.Commands = slices.Clone(t.Commands)
		for i, c := range t.Commands {
			is := func(kind reprisev1.ReservationEvent_Kind) int {
				return find(t, func(r trace.Record) bool {
					w := r.GetReservation()
					return w.GetKind() == kind && w.Job == c.Job && w.Id == c.Reservation
				})
			}
			if is(moved) >= 0 {
				t.Commands[i].At = t.Log[is(reprisev1.ReservationEvent_KIND_GRANTED)].Record.GetReservation().End - 1
				return
			}
		}
	}},
	{"a passing outage takes far windows", trace.Calendar, "beyond its fault's reach", func(t *trace.Trace) {
		ownRecord(t, func(r trace.Record) bool { return r.GetFault().GetRevoked() > 10 }).GetFault().Detail = ""
	}},
	{"a reply comes from a run that was undone", trace.Answers, "the reply to input", func(t *trace.Trace) { t.Replies[0].Chain++ }},
	{"a reply comes from a run that was undone, and done again later", trace.Answers, "the reply to input", func(t *trace.Trace) { t.Replies[0].Micros -= 1000 }},
	{"a command of a run that was undone is started", trace.Answers, "not in the log", func(t *trace.Trace) {
		t.Commands = append(t.Commands, trace.Command{Job: t.Commands[0].Job, Reservation: t.Commands[0].Reservation, Number: 1000})
	}},
	{"a command has the content of a run that was undone", trace.Answers, "from a state that the log does not give", func(t *trace.Trace) {
		t.Commands = slices.Clone(t.Commands)
		t.Commands[slices.IndexFunc(t.Commands, func(c trace.Command) bool { return c.Micros != 0 })].Chain++
	}},
	{"a sound copy is outvoted", trace.Replay, "a divergence was recorded", func(t *trace.Trace) {
		ownRecord(t, func(r trace.Record) bool { return r.GetFault() != nil }).GetFault().Reason = reprisev1.Reason_REASON_DIVERGENCE
	}},
	{"a stale read", trace.Answers, "which is stale", func(t *trace.Trace) {
		s := lastSighting(t, reprisev1.JobState_JOB_STATE_SUCCEEDED)
		s.State = reprisev1.JobState_JOB_STATE_RUNNING
		t.Sightings = append(t.Sightings, s)
	}},
	{"a final state changes", trace.Answers, "and later as", func(t *trace.Trace) {
		s := lastSighting(t, reprisev1.JobState_JOB_STATE_SUCCEEDED)
		s.State = reprisev1.JobState_JOB_STATE_FAILED
		t.Sightings = append(t.Sightings, s)
	}},
	{"a scope leaves out a job", trace.Containment, "outside its scope", func(t *trace.Trace) {
		f := ownRecord(t, func(r trace.Record) bool { return r.GetFault().GetRevoked() > 10 }).GetFault()
		f.Affected = nil
	}},
	{"a job is terminated to make room", trace.Containment, "no failure of its own", func(t *trace.Trace) {
		fault := ownRecord(t, func(r trace.Record) bool { return r.GetFault() != nil }).GetFault()
		fault.Affected = append(fault.Affected, &reprisev1.Affected{Job: t.Jobs[0].ID, Action: reprisev1.Action_ACTION_TERMINATE})
	}},
	{"an outage is not logged", trace.Containment, "no fault was logged", func(t *trace.Trace) { t.Outages = append(slices.Clip(t.Outages), []string{"x/y"}) }},
	{"a containment test compares nothing", trace.Containment, "compared 0 jobs", func(t *trace.Trace) { t.WhatIfs = []trace.WhatIf{{Test: 1}} }},
	{"a reader is shown a wrong record", trace.Telemetry, "are not the log's", func(t *trace.Trace) { mergedView(t).Marks[10].Running++ }},
	{"a reader is not shown a record", trace.Telemetry, "but something was", func(t *trace.Trace) { mergedView(t).Marks[10].Through = t.LastEpoch }},
	{"telemetry is lost for good", trace.Telemetry, "is missing", func(t *trace.Trace) { drop(t, telemetry("link")) }},
	{"a payload is delivered in part", trace.Telemetry, "but the deliveries give", func(t *trace.Trace) { ownRecord(t, telemetry("link")).GetTelemetry().Ints[2]++ }},
	{"a gap is refilled wrongly", trace.Telemetry, "a gap or a wrong value", func(t *trace.Trace) { drop(t, telemetry(trace.Bulk)) }},
	{"an input waits for ever", trace.Recovery, "never acknowledged", func(t *trace.Trace) { own(t.Inputs, acknowledged).Acknowledged = 0 }},
	{"a job stalls another's route", trace.Timing, "planted () stalled a route", func(t *trace.Trace) {
		in := own(t.Inputs, func(in *trace.Input) bool { return in.Reservation != 0 })
		in.Acknowledged = in.Sent + judge.MaxStall/2
		t.Faults = []*trace.Fault{{Name: "planted", Single: true, Program: true, Start: in.Sent, Settled: in.Sent}}
	}},
	{"one node stalls a route", trace.Timing, "planted () stalled a route", func(t *trace.Trace) {
		t.Faults = []*trace.Fault{{Name: "planted", Single: true, Settled: time.Hour}}
		own(t.Inputs, func(in *trace.Input) bool { return in.Reservation != 0 }).Acknowledged = time.Hour
	}},
}

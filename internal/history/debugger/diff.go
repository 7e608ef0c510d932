package debugger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/platform/format"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

const (
	defaultDifferences, maxDifferences = 5, 100
	// maxUnmatchedBytes bounds the records of one run that wait for their partners in the other.
	maxUnmatchedBytes = 64 << 20
	entryBytes        = 128
	// shownRecords is what a comparison computes again.
	shownRecords = "the job's records that are shown here, by replay"
)

// thread is a sequence of records whose order does not depend on how a run's
// processes interleave: those of one process, one reservation, its device's settings, or a part's replies or states.
type thread struct {
	kind string
	part int
	id   uint64
	// name is set in a dialogue.
	name string
}

func (t thread) String() string {
	if t.name != "" {
		return t.name
	}
	switch t.kind {
	case "process":
		return "process " + ProcessName(t.id)
	case "calls":
		return fmt.Sprintf("the calls and answers of part %d", t.part)
	case "settings":
		return fmt.Sprintf("the device's settings in reservation %d of part %d", t.id, t.part)
	case "reservation":
		return fmt.Sprintf("reservation %d of part %d", t.id, t.part)
	}
	return fmt.Sprintf("the %s of part %d", t.kind, t.part)
}

// threadOf is false for a crossing, since what one gathers depends on timing. Its messages count where they arrive, or in compareMail.
// It is false too for a window's place in the queue, which is only timing.
func threadOf(at spot, r *reprisev1.Record) (thread, bool) {
	part := at.cell.Part()
	switch r.GetReservation().GetKind() {
	case reprisev1.ReservationEvent_KIND_WAITING, reprisev1.ReservationEvent_KIND_OFFERED, reprisev1.ReservationEvent_KIND_MOVED:
		return thread{}, false
	}
	if s := r.GetSettings(); s != nil {
		return thread{kind: "settings", part: part, id: s.Reservation}, true
	} else if pid, ok := processOf(r); ok {
		return thread{kind: "process", part: part, id: pid}, true
	} else if id := reservationOf(r); id != 0 {
		return thread{kind: "reservation", part: part, id: id}, true
	} else if r.GetSent() != nil {
		return thread{kind: "replies", part: part}, r.GetSent().GetAddress() != 0
	}
	return thread{kind: "state", part: part}, true
}

// essence encodes a record without the ids and times that no two runs share.
func essence(r *reprisev1.Record) []byte {
	sender := func(kind reprisev1.MessageKind, id uint64) uint64 {
		if fromDevice(kind) || kind == reprisev1.MessageKind_MESSAGE_KIND_MESSAGE || kind == reprisev1.MessageKind_MESSAGE_KIND_EXIT {
			return id
		}
		return 0 // a session, a job or a fault
	}
	r = proto.CloneOf(r)
	switch m := content(r).Interface().(type) {
	case *reprisev1.Delivery:
		m.Sender = sender(m.Kind, m.Sender)
	case *reprisev1.Rejection:
		m.Sender = sender(m.Kind, m.Sender)
	case *reprisev1.ReservationEvent:
		m.Job, m.Fault, m.Borrowed, m.Start, m.End = 0, 0, false, 0, m.End-m.Start
	case *reprisev1.Escalation:
		m.Fault = 0
	case *reprisev1.JobEvent:
		m.Job, m.Fault, m.Author = 0, 0, nil
	case *reprisev1.Sent:
		if m.GetAddress() != 0 {
			m.To = nil
		}
	}
	return model.Marshal(r)
}

// entry is one record of one run.
type entry struct {
	spot
	thread thread
	// position counts the compared records of its run.
	position uint64
	essence  []byte
}

// pairing is how far the two runs agree on one thread.
type pairing struct {
	matched uint64
	// waiting are the records that one run, ahead, has and the other has not reached.
	waiting []entry
	ahead   int
	// differing is set at the first difference, after which the thread is left alone.
	differing *[2]*entry
}

// position says how early the difference comes.
func (p *pairing) position() uint64 {
	a, b := p.differing[0], p.differing[1]
	return min(cmp.Or(a, b).position, cmp.Or(b, a).position)
}

type comparer struct {
	threads   map[thread]*pairing
	matched   uint64
	unmatched int
}

func (c *comparer) take(run int, e entry) {
	p := c.threads[e.thread]
	if p == nil {
		p = new(pairing)
		c.threads[e.thread] = p
	}
	switch {
	case p.differing != nil:
	case len(p.waiting) == 0 || p.ahead == run:
		p.waiting, p.ahead, c.unmatched = append(p.waiting, e), run, c.unmatched+entryBytes+len(e.essence)
	case bytes.Equal(p.waiting[0].essence, e.essence):
		c.drop(p, 1)
		p.matched, c.matched = p.matched+1, c.matched+1
	default:
		c.part(p, &e)
	}
}

// part ends a pairing at its first waiting record. The other run has the given one there, or none.
func (c *comparer) part(p *pairing, other *entry) {
	p.differing = new([2]*entry)
	p.differing[p.ahead], p.differing[1-p.ahead] = new(p.waiting[0]), other
	c.drop(p, len(p.waiting))
}

func (c *comparer) drop(p *pairing, n int) {
	for _, e := range p.waiting[:n] {
		c.unmatched -= entryBytes + len(e.essence)
	}
	clear(p.waiting[:n])
	if p.waiting = p.waiting[n:]; len(p.waiting) == 0 {
		p.waiting = nil
	}
}

var errEnough = errors.New("no more records are wanted")

// sorter returns what is to be compared of a run's next record.
type sorter func(spot, *reprisev1.Record) []entry

func byThread(kinds []string) sorter {
	return func(at spot, r *reprisev1.Record) []entry {
		if t, compared := threadOf(at, r); compared && (len(kinds) == 0 || slices.Contains(kinds, string(kindField(r).Name()))) {
			return []entry{{spot: at, thread: t, essence: essence(r)}}
		}
		return nil
	}
}

// byProcess is for a job that borrows its outcomes, and its partner. They have other records of windows and settings,
// so only what their processes did and replied is compared. Each command, sent or borrowed, comes just before its outcome.
func byProcess() sorter {
	type name struct {
		cell    model.CellID
		command uint64
	}
	open, rest := map[name]entry{}, byThread([]string{"delivery", "telemetry", "rejection", "escalation", "process", "job"})
	return func(at spot, r *reprisev1.Record) []entry {
		issued := func(command, fingerprint uint64) {
			open[name{at.cell, command}] = entry{spot: at.at(at.Epoch, at.Index), essence: fmt.Append(nil, "command ", fingerprint)}
		}
		if sent := r.GetSent(); sent.GetAddress() != 0 {
			return byThread(nil)(at, r)
		} else if sent.GetReservation() != 0 {
			issued(uint64(sent.Tag), sent.Fingerprint)
		} else if b := r.GetBorrowed(); b != nil {
			issued(b.Command, model.Checksum([]byte(b.Request.GetJson())))
		}
		sorted, ended := rest(at, r), name{at.cell, max(r.GetDelivery().GetCommand(), r.GetRejection().GetCommand())}
		if command, known := open[ended]; known {
			delete(open, ended)
			command.thread = sorted[0].thread
			return append([]entry{command}, sorted...)
		}
		return sorted
	}
}

// entries yields those of a job, and then sets failed.
func (s *Session) entries(ctx context.Context, job *reprisev1.Job, sort sorter, failed *error) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		last, err := s.lastEpoch(ctx, job)
		var position uint64
		if err == nil {
			err = s.scan(ctx, job, model.Epoch(job.StartEpoch), cmp.Or(model.Epoch(job.EndEpoch), last), func(at spot, r *reprisev1.Record) error {
				for _, e := range sort(at, r) {
					position++
					if e.position = position; !yield(e) {
						return errEnough
					}
				}
				return nil
			})
		}
		if !errors.Is(err, errEnough) {
			*failed = cmp.Or(*failed, err)
		}
	}
}

// Diff finds where two jobs first did something different.
func (s *Session) Diff(ctx context.Context, job, other *reprisev1.Job, request *reprisev1.DiffRequest) (*reprisev1.Comparison, error) {
	if err := cmp.Or(checkRan(job), checkRan(other), records.CheckKinds(request.Kinds)); err != nil {
		return nil, err
	}
	jobs, c := [2]*reprisev1.Job{job, other}, &comparer{threads: map[thread]*pairing{}}
	dialogues, plain := dialoguesOf(jobs, request.Kinds), byThread(request.Kinds)
	sorters := [2]sorter{plain, plain}
	if dialogues[0] != nil {
		sorters = [2]sorter{dialogues[0].sort, dialogues[1].sort}
	} else if len(request.Kinds) == 0 && job.Spec.GetContinues()|other.Spec.GetContinues() != 0 {
		sorters = [2]sorter{byProcess(), byProcess()}
	}
	exhausted, err := s.compare(ctx, c, jobs, sorters)
	if err != nil {
		return nil, err
	}
	// A record has no partner only if the other run is over.
	over := [2]bool{exhausted[0] && job.EndEpoch != 0, exhausted[1] && other.EndEpoch != 0}
	allMail, err := s.compareMail(ctx, c, jobs, over, request.Kinds)
	if err != nil {
		return nil, err
	}
	var differing []*pairing
	for _, p := range c.threads {
		if len(p.waiting) > 0 && over[1-p.ahead] {
			c.part(p, nil)
		}
		if p.differing != nil {
			differing = append(differing, p)
		}
	}
	slices.SortFunc(differing, func(a, b *pairing) int {
		return cmp.Or(cmp.Compare(a.position(), b.position()), cmp.Compare(a.thread().String(), b.thread().String()), cmp.Compare(a.thread().id, b.thread().id))
	})
	if dialogues[0] != nil {
		differing = firstOfEachKind(differing)
	}
	result := &reprisev1.Comparison{
		Settings: append(settings(jobs, dialogues), deviceSettings(differing)...), Differing: uint64(len(differing)), Matched: c.matched, Complete: over[0] && over[1] && allMail,
		Basis: cmp.Or(script.BasisOf(job, shownRecords), script.BasisOf(other, shownRecords)),
	}
	for _, p := range differing[:min(len(differing), int(min(cmp.Or(request.Limit, defaultDifferences), maxDifferences)))] {
		d, err := s.difference(ctx, p)
		if err != nil {
			return nil, err
		}
		result.Differences = append(result.Differences, d)
	}
	return result, nil
}

func (p *pairing) thread() thread { return cmp.Or(p.differing[0], p.differing[1]).thread }

// compare reads both runs in step, and reports which it has read to the end.
func (s *Session) compare(ctx context.Context, c *comparer, jobs [2]*reprisev1.Job, sorters [2]sorter) (exhausted [2]bool, err error) {
	var next [2]func() (entry, bool)
	for run, job := range jobs {
		var stop func()
		next[run], stop = iter.Pull(s.entries(ctx, job, sorters[run], &err))
		defer stop()
	}
	for run := 0; err == nil && exhausted != [2]bool{true, true} && c.unmatched <= maxUnmatchedBytes; run = 1 - run {
		if e, ok := next[run](); ok {
			c.take(run, e)
		} else {
			exhausted[run] = true
		}
	}
	return exhausted, err
}

// difference replays both sides, for the values that records only have fingerprints of.
func (s *Session) difference(ctx context.Context, p *pairing) (*reprisev1.Difference, error) {
	var events [2]*reprisev1.Event
	var records [2]*reprisev1.Record
	for run, e := range p.differing {
		if e != nil {
			r, n, err := s.tracer.record(ctx, e.spot)
			if err != nil {
				return nil, err
			}
			events[run], records[run] = recordEvent(e.spot, r, n.detail.Value), r
		}
	}
	d := &reprisev1.Difference{Thread: p.thread().String(), Matched: p.matched, Event: events[0], OtherEvent: events[1]}
	contents, err := s.contents(ctx, p, events, records)
	switch a, b := records[0].GetTelemetry(), records[1].GetTelemetry(); {
	case err != nil:
		return nil, err
	case contents[0] != contents[1] && contents[0] != "" && contents[1] != "":
		d.Detail = firstChange(contents[0], contents[1])
	case a != nil && b != nil && script.Decode(a) == nil:
		d.Detail = firstElement(a, b)
	case isCommand(records[0]) && isCommand(records[1]):
		d.Detail = "the commands differ; `reprise commands` lists each job's"
	case events[0].GetText() == events[1].GetText():
		d.Detail = "the contents differ beyond what is shown"
	}
	return d, s.date(ctx, events[:]...)
}

func isCommand(r *reprisev1.Record) bool {
	return r.GetSent().GetReservation() != 0 || r.GetBorrowed() != nil
}

// contents returns the two requests that differ, if the thread is one of Python's requests.
func (s *Session) contents(ctx context.Context, p *pairing, events [2]*reprisev1.Event, records [2]*reprisev1.Record) (texts [2]string, err error) {
	a, isEntry := script.Decode(records[0].GetTelemetry()).(*script.Entry)
	b, bothAre := script.Decode(records[1].GetTelemetry()).(*script.Entry)
	switch {
	case p.thread().name == "":
	case !isEntry || !bothAre:
		texts = [2]string{events[0].GetValue(), events[1].GetValue()}
	case a.Ask != b.Ask:
		texts = [2]string{a.Ask, b.Ask}
	default:
		if texts[0], err = s.wholeRequest(ctx, p.differing[0].spot, a); err == nil {
			texts[1], err = s.wholeRequest(ctx, p.differing[1].spot, b)
		}
	}
	return texts, err
}

// firstElement names the first number in which two arrays of telemetry differ.
func firstElement(a, b *reprisev1.Telemetry) string {
	countA, numberA := numbersOf(a)
	countB, numberB := numbersOf(b)
	for i := 0; i < min(countA, countB) && max(countA, countB) > 1; i++ {
		if numberA(i) != numberB(i) {
			return fmt.Sprintf("element %d is %s, and in the other run %s", i, numberA(i), numberB(i))
		}
	}
	return ""
}

// settings lists what the submissions differ in, but for what cannot change a run.
func settings(jobs [2]*reprisev1.Job, dialogues [2]*dialogue) (differing []*reprisev1.Setting) {
	scripts := dialogues[0] != nil && dialogues[0].isScript
	if scripts {
		differing = scriptSettings(jobs, dialogues)
	}
	fields := func(job *reprisev1.Job) format.Object {
		spec := proto.CloneOf(job.Spec)
		spec.Name, spec.SharedWith, spec.Parts, spec.Seed = "", nil, partsOf(job), cmp.Or(spec.Seed, job.Id)
		spec.ReadableBy, spec.Tags = nil, nil
		if scripts {
			spec.ArgsJson = ""
		}
		return format.Message(spec).With("program_hash", fmt.Sprintf("%.8x", job.ProgramHash))
	}
	theirs := fields(jobs[1])
	for i, field := range fields(jobs[0]) {
		if value, otherValue := format.Text(field.Value), format.Text(theirs[i].Value); value != otherValue {
			differing = append(differing, &reprisev1.Setting{Name: field.Key, Value: abbreviate(value), OtherValue: abbreviate(otherValue)})
		}
	}
	return differing
}

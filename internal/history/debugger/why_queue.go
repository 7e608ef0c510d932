package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// subjectWait asks about a job's latest request in the queue. Its records are in the grid's log.
	subjectWait = "wait"
	// namedJobs is how many of the jobs that were ahead by one rule are named.
	namedJobs = 3
)

type queueEvent struct {
	*reprisev1.QueueEvent
	epoch model.Epoch
}

func (e queueEvent) isOf(request queueEvent) bool {
	return e.Job == request.Job && e.Part == request.Part && e.Id == request.Id
}

// queueEventsBack visits the queue's events of some epochs, latest first, until visit returns false.
func (s *Session) queueEventsBack(ctx context.Context, first, through model.Epoch, visit func(queueEvent) bool) error {
	const longestSpan = 1 << 15
	head, err := s.src.Head(ctx)
	if err != nil {
		return err
	}
	for span := model.Epoch(firstSearchEpochs); through >= first; span = min(span*searchGrowth, longestSpan) {
		var events []queueEvent
		from := through + 1 - min(span, through+1-first)
		if through > head.Horizon { // What has expired is asked for only once the rest has not sufficed.
			from = max(from, head.Horizon+1)
		}
		request := &reprisev1.LogsRequest{GridOnly: true, FromEpoch: uint64(from), ThroughEpoch: uint64(through)}
		query := records.Query{Request: request, Blocks: record.OfKinds(record.KindQueue), Raw: func(d model.CellDigest, block []byte) error {
			for packed := range record.All(block) {
				if packed.Kind() != record.KindQueue {
					continue
				}
				r, _ := packed.Decode() // It has matched its digest.
				events = append(events, queueEvent{r.GetQueue(), d.Epoch})
			}
			return nil
		}}
		if err := s.logs.Stream(ctx, query, func(*reprisev1.LogsResponse) error { return nil }); err != nil {
			return err
		}
		for _, e := range slices.Backward(events) {
			if !visit(e) {
				return nil
			}
		}
		s.done.Add(uint64(through + 1 - from))
		through = from - 1
	}
	return nil
}

// wait explains the job's request that waits now, or else the last one that was served or withdrawn.
func (w *walk) wait(job *reprisev1.Job, request *reprisev1.WhyRequest) (move, error) {
	head, err := w.src.Head(w.ctx)
	if err == nil && job.EndEpoch == 0 { // Its status may show a request that is not verified yet.
		head, err = w.src.Await(w.ctx, head.Sealed)
	}
	through := cmp.Or(model.Epoch(request.Epoch), model.Epoch(job.EndEpoch), head.Chained)
	if err = cmp.Or(err, checkEpoch(job, through, head.Chained)); err != nil {
		return nil, err
	}
	next, err := w.lastInQueue(job, model.Epoch(job.StartEpoch), through, func(e queueEvent) bool {
		return e.Kind <= reprisev1.QueueEvent_KIND_LEFT && e.Part == *cmp.Or(request.Part, &e.Part) && e.Id == *cmp.Or(request.Reservation, &e.Id)
	})
	if errors.Is(err, history.ErrExpired) {
		return w.expiredWait(job, request, min(through, head.Horizon), err)
	} else if next == nil && err == nil {
		err = refuse(ErrNotFound, "job %d has not waited in the queue through epoch %d; `reprise reservations --job %d` lists what it has booked", job.Id, through, job.Id)
	}
	return next, err
}

// expiredWait goes by a kept job's own log, which has the answers to its requests, but nothing of the queue.
// It does not show a request that got no answer, as the last one of a job that is live or was cancelled may well be.
func (w *walk) expiredWait(job *reprisev1.Job, request *reprisev1.WhyRequest, through model.Epoch, expired error) (move, error) {
	expired = fmt.Errorf("no job keeps the queue's log, and %w", expired)
	if request.Reservation == nil && (job.EndEpoch == 0 || job.State == reprisev1.JobState_JOB_STATE_CANCELLED) {
		return nil, fmt.Errorf("%w%s", expired, with("", "; the job now waits for %s", job.WaitingFor))
	}
	found, err := w.findLast(w.ctx, job, request.Part, through, ofKind(record.KindReservation, func(r *reprisev1.Record) bool {
		e := r.GetReservation()
		return e.Kind <= reprisev1.ReservationEvent_KIND_REFUSED && e.Id == *cmp.Or(request.Reservation, &e.Id)
	}))
	if found == nil {
		return nil, cmp.Or(err, expired)
	}
	w.addText(found.Epoch, "queue", "the queue's log has expired, so only the last answer that the job got in that time is known")
	return w.record(*found, wholeRecord), err
}

// granted follows a grant through the queue, if that is where it came from.
func (w *walk) granted(in spot, id uint64, device string) (move, error) {
	next, err := w.lastInQueue(in.job, in.Epoch, in.Epoch, func(e queueEvent) bool {
		return e.Kind == reprisev1.QueueEvent_KIND_SERVED && int(e.Part) == in.cell.Part() && id-e.Id < uint64(len(e.Devices))
	})
	if next != nil || err != nil {
		return next, err
	}
	return w.answer(in, id, device)
}

// lastInQueue explains the wait that led to a job's last wanted event. It returns nil if there is none.
func (w *walk) lastInQueue(job *reprisev1.Job, from, through model.Epoch, wanted func(queueEvent) bool) (next move, _ error) {
	err := w.queueEventsBack(w.ctx, from, through, func(e queueEvent) bool {
		if e.Job == job.Id && wanted(e) {
			next = func() (move, error) { return w.throughQueue(job, e, through) }
		}
		return next == nil
	})
	return next, err
}

// throughQueue tells what was served while a request waited, and goes on to the request.
func (w *walk) throughQueue(job *reprisev1.Job, last queueEvent, now model.Epoch) (move, error) {
	if last.Kind != reprisev1.QueueEvent_KIND_JOINED {
		now = last.epoch
	}
	var joined queueEvent
	var served []queueEvent
	err := w.queueEventsBack(w.ctx, model.Epoch(job.StartEpoch), now, func(e queueEvent) bool {
		switch {
		case e.isOf(last) && e.Kind == reprisev1.QueueEvent_KIND_JOINED:
			joined = e
		case e.isOf(last) && e.Kind == last.Kind:
			served = nil
		case e.Kind == reprisev1.QueueEvent_KIND_SERVED:
			served = append(served, e)
		}
		return joined.QueueEvent == nil
	})
	if joined.QueueEvent == nil {
		return nil, cmp.Or(err, fmt.Errorf("the grid's log does not show request %d of job %d", last.Id, job.Id))
	}
	rejoined, err := w.timeOf(w.ctx, joined.epoch)
	ended, failed := w.timeOf(w.ctx, now)
	if err = cmp.Or(err, failed); err != nil {
		return nil, err
	}
	began := time.Unix(0, joined.Since)
	w.addText(now, "queue", "%s", describeWait(job, last, ended.AsTime().Sub(began).Round(time.Millisecond)))
	if err := w.addAhead(joined, last, served); err != nil {
		return nil, err
	}
	text := fmt.Sprintf("it joined the queue for a turn of %v", time.Duration(joined.Length))
	if ahead := joined.Ahead; ahead != nil {
		text += fmt.Sprint(", in place ", 1+ahead.OtherProjects+ahead.SameProject+ahead.Own)
	}
	if earlier := rejoined.AsTime().Sub(began); earlier >= time.Second {
		text += fmt.Sprintf("; it had first asked %v earlier, and kept that age through an outage", earlier.Round(time.Millisecond))
	}
	w.add(&reprisev1.Event{Epoch: uint64(joined.epoch), Kind: "queue", Text: text, Record: &reprisev1.Record{Kind: &reprisev1.Record_Queue{Queue: joined.QueueEvent}}})
	return w.answer(spot{job: job, cell: cellOf(job, joined.Part)}.at(joined.epoch, 0), joined.Id, "")
}

func describeWait(job *reprisev1.Job, last queueEvent, waited time.Duration) string {
	switch last.Kind {
	case reprisev1.QueueEvent_KIND_SERVED:
		return fmt.Sprintf("reservation %d got %s after %v in the queue", last.Id, strings.Join(last.Devices, ", "), waited)
	case reprisev1.QueueEvent_KIND_LEFT:
		return fmt.Sprintf("reservation %d left the queue after %v, without a device", last.Id, waited)
	}
	return with(fmt.Sprintf("reservation %d has been in the queue for %v", last.Id, waited), "; the job now waits for %s", job.WaitingFor)
}

// precedence is a rule by which one request is served before another.
type precedence struct{ kind, text string }

var (
	byProject   = precedence{"ahead_projects", "of projects that had used no more of their shares"}
	byColleague = precedence{"ahead_colleagues", "of colleagues who had used no more of their shares"}
	byOwnOrder  = precedence{"ahead_own", "of the same researcher, by priority, deadline and age"}
	byExpress   = precedence{"ahead_express", "as short turns of researchers who had hardly used a device"}
	byEarmark   = precedence{"ahead_earmarked", "in time that the queue had kept for them"}
	byFit       = precedence{"ahead_fitted", "in time that this request could not take, for its length, its other devices or its quota"}

	precedences = []precedence{byProject, byColleague, byOwnOrder, byExpress, byEarmark, byFit}
)

// standing is the most that the owners of a waiting request can have used for their shares.
type standing struct {
	queueEvent
	projectUse, researcherUse int64
}

// standingOf goes by the request's first and last events. A turn that its owners get meanwhile counts in full until it ends, which no event shows.
func standingOf(joined, last queueEvent, served []queueEvent) standing {
	s := standing{joined, max(joined.ProjectUse, last.ProjectUse), max(joined.ResearcherUse, last.ResearcherUse)}
	for _, e := range served {
		if e.Project == s.Project {
			if s.projectUse = math.MaxInt64; e.Researcher == s.Researcher {
				s.researcherUse = math.MaxInt64
			}
		}
	}
	return s
}

// passedBy returns the rule by which another request was served first.
func (s standing) passedBy(e queueEvent) precedence {
	rule, theirs, first, most := byProject, e.ProjectUse, s.ProjectUse, s.projectUse
	if e.Project == s.Project {
		rule, theirs, first, most = byColleague, e.ResearcherUse, s.ResearcherUse, s.researcherUse
	}
	wouldFit := len(s.Wants) <= len(e.Devices) && cmp.Or(s.AtLeast, s.Length) <= e.End-e.Start
	switch {
	case e.Earmarked:
		return byEarmark
	case rule == byColleague && e.Researcher == s.Researcher:
		return byOwnOrder
	case e.Express && !s.Express:
		return byExpress
	case theirs <= first || wouldFit && theirs <= most:
		return rule
	}
	return byFit
}

// addAhead adds a step for each rule by which others were served while a request waited. They are given latest first.
func (w *walk) addAhead(joined, last queueEvent, served []queueEvent) error {
	waiter, byRule := standingOf(joined, last, served), map[precedence][]queueEvent{}
	useless := map[string]bool{}
	for _, d := range w.Devices {
		useless[d.Name] = !slices.ContainsFunc(joined.Wants, func(want *reprisev1.QueueEvent_Want) bool {
			return want.Device == d.Name || want.Device == "" && want.Domain == d.Domain && !slices.Contains(want.Avoid, d.Name) && grid.Meets(d, want.Needs)
		})
	}
	for _, e := range served {
		if slices.ContainsFunc(e.Devices, func(name string) bool { return !useless[name] }) {
			rule := waiter.passedBy(e)
			byRule[rule] = append(byRule[rule], e)
		}
	}
	for _, rule := range precedences {
		events := byRule[rule]
		if len(events) == 0 {
			continue
		}
		var names []string
		for _, e := range events[:min(len(events), namedJobs)] {
			job, err := w.visibleJob(w.ctx, model.JobID(e.Job))
			if err != nil {
				return err
			} else if name := fmt.Sprintf("job %d (%s)", e.Job, e.Researcher); job != nil && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		text := with(fmt.Sprintf("%d came first, %s", len(events), rule.text), "; the latest: %s", strings.Join(names, ", "))
		w.addText(events[0].epoch, rule.kind, "%s", text)
	}
	return nil
}

package debugger

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/platform/contain"
)

const (
	// firstSearchEpochs is the span of the first look for a record. Each later one is searchGrowth times as long.
	firstSearchEpochs, searchGrowth = 8, 4
	// A span is searched in up to searchesAtOnce pieces. None is shorter than the least time between checkpoints, from which it may have to be derived.
	searchesAtOnce, leastPieceEpochs = 8, 100
)

// matcher describes wanted records.
type matcher struct {
	// These spare most records their decoding. Every wanted one passes the filter and the probe, and holds the bytes of the needle.
	filter record.Filter
	probe  record.Probe
	needle []byte
	test   func(*reprisev1.Record) bool
}

// ofKind returns a matcher for the records of a kind that pass a test, which may be nil.
func ofKind(kind record.Kind, test func(*reprisev1.Record) bool) matcher {
	return matcher{filter: record.OfKinds(kind), test: test}
}

func (m matcher) matches(packed record.Packed) (bool, error) {
	if !m.filter.WantsKind(packed.Kind()) || !m.probe.Matches(packed) || !bytes.Contains(packed, m.needle) {
		return false, nil
	}
	r, err := packed.Decode()
	return err == nil && (m.test == nil || m.test(r)), err
}

// subjects are what a question can be about.
var subjects = map[string]matcher{
	"any":         {},
	"end":         ofKind(record.KindJob, isEnd),
	"message":     ofKind(record.KindDelivery, nil),
	"rejection":   ofKind(record.KindRejection, nil),
	"revocation":  ofKind(record.KindReservation, isRevocation),
	"termination": ofKind(record.KindEscalation, isTermination),
	"restart": ofKind(record.KindEscalation, func(r *reprisev1.Record) bool {
		return r.GetEscalation().GetAction() == reprisev1.Action_ACTION_RESTART
	}),
	"telemetry": ofKind(record.KindTelemetry, nil),
	"reply":     ofKind(record.KindSent, func(r *reprisev1.Record) bool { return r.GetSent().GetAddress() != 0 }),
}

// Subjects lists what Why can be asked about.
func Subjects() []string {
	return append(slices.Sorted(maps.Keys(subjects)), subjectStart, subjectWait)
}

func isEnd(r *reprisev1.Record) bool {
	return r.GetJob().GetState() >= reprisev1.JobState_JOB_STATE_SUCCEEDED
}

func isRevocation(r *reprisev1.Record) bool {
	return r.GetReservation().GetKind() == reprisev1.ReservationEvent_KIND_REVOKED
}

func isTermination(r *reprisev1.Record) bool {
	return r.GetEscalation().GetAction() == reprisev1.Action_ACTION_TERMINATE
}

// processOf returns the process that a record is about, if there is one.
func processOf(r *reprisev1.Record) (uint64, bool) {
	about, ok := content(r).Interface().(interface{ GetProcess() uint64 })
	if !ok {
		return 0, false
	}
	return about.GetProcess(), true
}

// reservationOf returns the reservation that a record is about, or 0.
func reservationOf(r *reprisev1.Record) uint64 {
	if m, ok := content(r).Interface().(interface {
		GetKind() reprisev1.MessageKind
		GetSender() uint64
	}); ok && fromDevice(m.GetKind()) {
		return m.GetSender()
	}
	return max(r.GetReservation().GetId(), r.GetSent().GetReservation(), r.GetSettings().GetReservation(), r.GetBorrowed().GetReservation())
}

func fromDevice(kind reprisev1.MessageKind) bool {
	return kind == reprisev1.MessageKind_MESSAGE_KIND_RESULT || kind == reprisev1.MessageKind_MESSAGE_KIND_TIMEOUT ||
		kind == reprisev1.MessageKind_MESSAGE_KIND_WINDOW
}

// matcherOf returns what a request asks for, apart from the part and the epoch.
func matcherOf(what string, request *reprisev1.WhyRequest) (matcher, error) {
	subject, known := subjects[what]
	if !known {
		return matcher{}, refuse(ErrBadRequest, "cannot explain %.40q; ask about one of: %s", what, strings.Join(Subjects(), ", "))
	}
	wanted := matcher{filter: subject.filter, test: func(r *reprisev1.Record) bool {
		pid, hasProcess := processOf(r)
		tagged, hasTag := content(r).Interface().(interface{ GetTag() int64 })
		return (subject.test == nil || subject.test(r)) &&
			(request.Process == nil || hasProcess && pid == *request.Process) &&
			(request.Tag == nil || hasTag && tagged.GetTag() == *request.Tag) &&
			(request.Reservation == nil || reservationOf(r) == *request.Reservation) &&
			(request.Name == "" || r.GetTelemetry().GetName() == request.Name)
	}}
	if request.Name != "" && subject.filter.WantsKind(record.KindTelemetry) {
		wanted.filter, wanted.needle = record.Named(request.Name), []byte(request.Name)
	}
	if request.Tag != nil {
		wanted.probe = record.WithTag(*request.Tag)
	} else if request.Process != nil {
		wanted.probe = record.OfProcess(*request.Process)
	}
	return wanted, nil
}

// eachBlock yields a job's blocks of some epochs, except for some without a wanted record. It reads them from the cache where it can.
func (s *Session) eachBlock(ctx context.Context, job *reprisev1.Job, from, through model.Epoch, wanted matcher, yield func(spot, []byte) error) error {
	reached := from - 1
	request := &reprisev1.LogsRequest{Job: job.Id, FromEpoch: uint64(from), ThroughEpoch: uint64(through)}
	query := records.Query{Request: request, Job: job, Source: s.src, Blocks: wanted.filter, Probe: wanted.probe, Raw: func(d model.CellDigest, block []byte) error {
		return yield(spot{job: job, cell: d.Cell}.at(d.Epoch, 0), block)
	}}
	return s.logs.Stream(ctx, query, func(response *reprisev1.LogsResponse) error {
		if now := model.Epoch(response.ThroughEpoch); now > reached {
			s.done.Add(uint64(now - reached))
			reached = now
		}
		return nil
	})
}

// scan yields a job's records of some epochs, with their places.
func (s *Session) scan(ctx context.Context, job *reprisev1.Job, from, through model.Epoch, yield func(spot, *reprisev1.Record) error) error {
	return s.eachBlock(ctx, job, from, through, matcher{}, func(at spot, block []byte) error {
		// A block can hold a million records, so they are decoded one at a time.
		for packed := range record.All(block) {
			r, err := packed.Decode()
			if err == nil {
				err = yield(at, r)
			}
			if at.Index++; err != nil {
				return err
			}
		}
		return nil
	})
}

// findLast returns the last wanted record through an epoch, in one part or with nil in any.
func (s *Session) findLast(ctx context.Context, job *reprisev1.Job, part *uint32, through model.Epoch, wanted matcher) (found *spot, err error) {
	start := model.Epoch(job.StartEpoch)
	for span := model.Epoch(firstSearchEpochs); through >= start && found == nil && err == nil; span *= searchGrowth {
		from := through + 1 - min(span, through+1-start)
		found, err = s.findInPieces(ctx, job, part, from, through, wanted)
		through = from - 1
	}
	return found, err
}

func (s *Session) findInPieces(ctx context.Context, job *reprisev1.Job, part *uint32, from, through model.Epoch, wanted matcher) (*spot, error) {
	type result struct {
		found *spot
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	var searching sync.WaitGroup
	defer searching.Wait()
	defer cancel()
	span := through + 1 - from
	pieces := min(max(span/leastPieceEpochs, 1), searchesAtOnce)
	var results []chan result
	for i := range pieces {
		done := make(chan result, 1)
		results = append(results, done)
		searching.Go(func() {
			var found *spot
			err := contain.Run(func() (err error) {
				found, err = s.findIn(ctx, job, part, from+span*i/pieces, from+span*(i+1)/pieces-1, wanted)
				return err
			})
			done <- result{found, err}
		})
	}
	for _, done := range slices.Backward(results) {
		if r := <-done; r.found != nil || r.err != nil {
			return r.found, r.err
		}
	}
	return nil, nil
}

func (s *Session) findIn(ctx context.Context, job *reprisev1.Job, part *uint32, from, through model.Epoch, wanted matcher) (found *spot, err error) {
	var all []record.Packed
	err = s.eachBlock(ctx, job, from, through, wanted, func(at spot, block []byte) error {
		if part != nil && at.cell.Part() != int(*part) || !bytes.Contains(block, wanted.needle) || !wanted.probe.Finds(block) {
			return nil
		}
		all = slices.AppendSeq(all[:0], record.All(block))
		for at.Index = len(all) - 1; at.Index >= 0; at.Index-- {
			if matches, err := wanted.matches(all[at.Index]); matches || err != nil {
				found, at.block = &at, block
				return err
			}
		}
		return nil
	})
	return found, err
}

// findEnd returns the record that says how an ended job, or one of its parts, ended. For
// a job that failed, that is the error of the process to blame.
func (s *Session) findEnd(ctx context.Context, job *reprisev1.Job, part *uint32) (*spot, error) {
	if job.State == reprisev1.JobState_JOB_STATE_FAILED {
		blamed := func(r *reprisev1.Record) bool {
			return isTermination(r) && job.Error != "" && sameError(r.GetEscalation().Error, job.Error)
		}
		if found, err := s.findLast(ctx, job, part, model.Epoch(job.EndEpoch), ofKind(record.KindEscalation, blamed)); found != nil || err != nil {
			return found, err
		}
	}
	if part == nil {
		part = new(uint32)
	}
	return s.findLast(ctx, job, part, model.Epoch(job.EndEpoch), subjects["end"])
}

// sameError compares a process's error with the grid's copy, which may be cut short.
func sameError(whole, kept string) bool { return strings.HasPrefix(whole, kept) }

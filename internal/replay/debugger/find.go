package debugger

import (
	"context"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/history/records"
)

// firstSearchEpochs is the span of the first look for a record. Each later one is twice as long.
const firstSearchEpochs = 64

type matcher func(*reprisev1.Record) bool

// subjects are what a question can be about.
var subjects = map[string]matcher{
	"any":         func(*reprisev1.Record) bool { return true },
	"end":         isEnd,
	"message":     func(r *reprisev1.Record) bool { return r.GetDelivery() != nil },
	"rejection":   func(r *reprisev1.Record) bool { return r.GetRejection() != nil },
	"revocation":  isRevocation,
	"termination": isTermination,
	"restart": func(r *reprisev1.Record) bool {
		return r.GetEscalation().GetAction() == reprisev1.Action_ACTION_RESTART
	},
	"telemetry": func(r *reprisev1.Record) bool { return r.GetTelemetry() != nil },
	"reply":     func(r *reprisev1.Record) bool { return r.GetSent().GetAddress() != 0 },
}

// Subjects lists what Why can be asked about.
func Subjects() []string { return slices.Sorted(maps.Keys(subjects)) }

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
	return max(r.GetReservation().GetId(), r.GetSent().GetReservation())
}

func fromDevice(kind reprisev1.MessageKind) bool {
	return kind == reprisev1.MessageKind_MESSAGE_KIND_RESULT || kind == reprisev1.MessageKind_MESSAGE_KIND_TIMEOUT ||
		kind == reprisev1.MessageKind_MESSAGE_KIND_WINDOW
}

// matcherOf returns what a request asks for, apart from the part and the epoch.
func matcherOf(what string, request *reprisev1.WhyRequest) (matcher, error) {
	subject := subjects[what]
	if subject == nil {
		return nil, refuse(ErrBadRequest, "cannot explain %.40q; ask about one of: %s", what, strings.Join(Subjects(), ", "))
	}
	return func(r *reprisev1.Record) bool {
		pid, hasProcess := processOf(r)
		tagged, hasTag := content(r).Interface().(interface{ GetTag() int64 })
		return subject(r) &&
			(request.Process == nil || hasProcess && pid == *request.Process) &&
			(request.Tag == nil || hasTag && tagged.GetTag() == *request.Tag) &&
			(request.Reservation == nil || reservationOf(r) == *request.Reservation) &&
			(request.Name == "" || r.GetTelemetry().GetName() == request.Name)
	}, nil
}

// scan yields a job's records of some epochs, with their places. It reads them from the cache where it can.
func (s *Session) scan(ctx context.Context, job *reprisev1.Job, from, through model.Epoch, yield func(spot, *reprisev1.Record) error) error {
	reached := from - 1
	request := &reprisev1.LogsRequest{Job: job.Id, FromEpoch: uint64(from), ThroughEpoch: uint64(through)}
	return s.logs.Stream(ctx, records.Query{Request: request, Job: job, Binary: true, Whole: true}, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			at := spot{job: job, cell: cellOf(job, block.Part)}.at(model.Epoch(block.Epoch), 0)
			// A block can hold a million records, so they are decoded one at a time.
			for rest := []byte(block.ProtoReflect().GetUnknown()); len(rest) > 0; at.Index++ {
				_, _, tagSize := protowire.ConsumeTag(rest)
				packed, size := protowire.ConsumeBytes(rest[tagSize:])
				r, err := record.Packed(packed).Decode()
				if err == nil {
					err = yield(at, r)
				}
				if rest = rest[tagSize+size:]; err != nil {
					return err
				}
			}
		}
		if now := model.Epoch(response.ThroughEpoch); now > reached {
			s.done.Add(uint64(now - reached))
			reached = now
		}
		return nil
	})
}

// findLast returns the last wanted record through an epoch, in one part or with nil in any.
func (s *Session) findLast(ctx context.Context, job *reprisev1.Job, part *uint32, through model.Epoch, wanted matcher) (found *spot, err error) {
	start := model.Epoch(job.StartEpoch)
	for span := model.Epoch(firstSearchEpochs); through >= start && found == nil && err == nil; span *= 2 {
		from := through + 1 - min(span, through+1-start)
		err = s.scan(ctx, job, from, through, func(at spot, r *reprisev1.Record) error {
			if (part == nil || at.cell.Part() == int(*part)) && wanted(r) {
				found = &at
			}
			return nil
		})
		through = from - 1
	}
	return found, err
}

// findEnd returns the record that says how an ended job, or one of its parts, ended. For
// a job that failed, that is the error of the process to blame.
func (s *Session) findEnd(ctx context.Context, job *reprisev1.Job, part *uint32) (*spot, error) {
	if job.State == reprisev1.JobState_JOB_STATE_FAILED {
		blamed := func(r *reprisev1.Record) bool {
			return isTermination(r) && job.Error != "" && sameError(r.GetEscalation().Error, job.Error)
		}
		if found, err := s.findLast(ctx, job, part, model.Epoch(job.EndEpoch), blamed); found != nil || err != nil {
			return found, err
		}
	}
	if part == nil {
		part = new(uint32)
	}
	return s.findLast(ctx, job, part, model.Epoch(job.EndEpoch), isEnd)
}

// sameError compares a process's error with the grid's copy, which may be cut short.
func sameError(whole, kept string) bool { return strings.HasPrefix(whole, kept) }

// Package records lists the records of one job, or of the whole grid, in their
// original order.
//
// The journaled digests say which blocks exist and in what order. Each block is
// taken from the cache or derived again, and shown only if it matches its digest.
// A query therefore waits or fails, and never skips. It reads no further ahead
// than it can send, so a reader that stops costs a bounded amount of memory.
package records

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// followPace is the least time between a tail's looks at the journal.
	followPace = 50 * time.Millisecond
	// endPace is how often a tail asks whether its job has ended.
	endPace = 200 * time.Millisecond
	// briskTails keep those paces. More share the same number of looks, as each costs the node messages and reads.
	briskTails = 100
	// forever is the last epoch of a query whose end is not known yet.
	forever = model.Epoch(1 << 62)
)

var (
	// ErrBadQuery marks a request that cannot be answered as it stands.
	ErrBadQuery = errors.New("bad logs query")
	// ErrDiverged marks a block that is not in the cache, and that replay derives differently.
	ErrDiverged = errors.New("replay does not match the journal")
)

// Source is the history that queries read, as cluster.Source provides it.
type Source interface {
	history.Source
	Await(ctx context.Context, chained model.Epoch) (history.Head, error)
	Times(ctx context.Context, from, through model.Epoch) ([]model.Time, error)
	Blocks(ctx context.Context, digests []model.CellDigest, maxBytes int) ([][]byte, error)
	Catalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error)
}

// sifter is a Source whose cache can be searched where it lies.
type sifter interface {
	Sift(ctx context.Context, digests []model.CellDigest, maxBytes int, probe record.Probe) ([][]byte, error)
}

// Service answers queries. It is safe for concurrent use.
type Service struct {
	src Source
	// deriving has a slot for each block that may be derived at once, so that
	// refills leave most of the node to its journal.
	deriving        chan struct{}
	cached, derived atomic.Int64
	// tails counts the open queries that had no end when they began, and so follow the log.
	tails atomic.Int64
}

// New returns a service that reads src.
func New(src Source) *Service {
	return &Service{src: src, deriving: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4))}
}

// Counts returns how many blocks have been taken from the cache, and how many derived again.
func (s *Service) Counts() (cached, derived int64) { return s.cached.Load(), s.derived.Load() }

// stretch returns a tail's pace at the present number of tails.
func (s *Service) stretch(pace time.Duration) time.Duration {
	return pace * time.Duration(max(s.tails.Load(), briskTails)) / briskTails
}

// Query is a request whose access has been checked.
type Query struct {
	Request *reprisev1.LogsRequest
	// Job is the job that the request names, or nil for the whole grid.
	Job *reprisev1.Job
	// Source, if set, is read in place of the service's.
	Source Source
	// Binary leaves records encoded, as unknown fields of their blocks. That is
	// much cheaper, and the same to a client, if the responses are sent as protobuf.
	Binary bool
	// Whole keeps each block in one response, however large it is.
	Whole bool
	// Raw, if set, takes each block as it is, and the responses then only tell how far the query has come.
	Raw func(model.CellDigest, []byte) error
	// Blocks lets a Raw query pass over blocks without a wanted record.
	Blocks record.Filter
	// Probe does too, and spares the blocks in the cache their way here.
	Probe record.Probe
	// Charge, if set, is told how many bytes of blocks the query holds while its reader is slow. It returns what to call once that reads on.
	Charge func(bytes int) (release func())
}

// Stream sends the answer to a query. Whatever it has sent when it fails is a
// prefix of that answer.
func (s *Service) Stream(ctx context.Context, query Query, send func(*reprisev1.LogsResponse) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	request, job := query.Request, query.Job
	kinds, err := parseKinds(request.GetKinds())
	if err != nil {
		return err
	}
	from, last := model.Epoch(max(request.GetFromEpoch(), 1)), min(model.Epoch(request.GetThroughEpoch()), forever)
	if last != 0 && last < from {
		return fmt.Errorf("%w: from_epoch %d is after through_epoch %d", ErrBadQuery, from, last)
	}
	if query.Source == nil {
		query.Source = s.src
	}
	head, err := query.Source.Head(ctx)
	if err != nil {
		return err
	}
	if job == nil && from <= head.Horizon {
		if request.GetFromEpoch() != 0 || last != 0 && last <= head.Horizon {
			return history.Expired(head.Horizon)
		}
		from = head.Horizon + 1
	}
	r := newReader(ctx, s, query, kinds, send)
	defer r.stopDeriving()
	switch {
	case last != 0:
		r.last.Store(uint64(last))
	case !request.GetFollow() || ended(job):
		r.last.Store(max(uint64(head.Chained), job.GetEndEpoch()))
	default:
		r.last.Store(uint64(forever))
		s.tails.Add(1)
		defer s.tails.Add(-1)
		if job != nil {
			go func() {
				if err := r.watchForEnd(job.Id); err != nil {
					cancel(err)
				}
			}()
		}
	}
	if err := r.run(max(from, model.Epoch(job.GetStartEpoch())), head); err != nil {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	}
	return nil
}

func ended(job *reprisev1.Job) bool { return job.GetState() >= reprisev1.JobState_JOB_STATE_SUCCEEDED }

// watchForEnd ends the query at the job's last epoch, once there is one.
func (r *reader) watchForEnd(job uint64) error {
	for ; r.ctx.Err() == nil; history.Sleep(r.ctx, r.stretch(endPace)) {
		answer, err := r.src.Catalog(r.ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: job}}, model.Epoch(r.done.Load()))
		if err != nil {
			return err
		}
		if len(answer.Jobs) == 1 && ended(answer.Jobs[0]) {
			r.last.Store(answer.Jobs[0].EndEpoch)
			return nil
		}
	}
	return r.ctx.Err()
}

// CheckKinds returns an ErrBadQuery unless each name is a kind of record.
func CheckKinds(names []string) error {
	_, err := parseKinds(names)
	return err
}

func parseKinds(names []string) (record.Filter, error) {
	var kinds []record.Kind
	fields := (*reprisev1.Record)(nil).ProtoReflect().Descriptor().Fields()
	for _, name := range names {
		field := fields.ByName(protoreflect.Name(name))
		if field == nil {
			known := make([]string, fields.Len())
			for i := range known {
				known[i] = string(fields.Get(i).Name())
			}
			return record.Filter{}, fmt.Errorf("%w: %.40q is not a kind of record; use %s", ErrBadQuery, name, strings.Join(known, ", "))
		}
		kinds = append(kinds, record.Kind(field.Number()))
	}
	return record.OfKinds(kinds...), nil
}

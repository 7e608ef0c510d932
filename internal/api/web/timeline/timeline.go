// Package timeline reads a span of one job's records for people: as a summary of
// bounded size, or as a page of sentences. The caller has checked access to the job.
package timeline

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/history/records"
)

const (
	// openingBytes is how much of a job's start is read to learn its processes, when the span begins later.
	openingBytes = 4 << 20
	// defaultBytes is about how much a span holds if the request names none.
	defaultBytes = 12 << 20
	// probeEpochs is how many epochs are read to estimate that.
	probeEpochs = 32
)

// errEnough ends a read early.
var errEnough = errors.New("enough has been read")

// Reader serves one request about one job.
type Reader struct {
	src  records.Source
	logs *records.Service
	job  *reprisev1.Job

	// mu guards summary, which Latest reads while Summarize fills it.
	mu      sync.Mutex
	summary *summary
}

// NewReader returns a reader of that job.
func NewReader(src records.Source, service *records.Service, job *reprisev1.Job) *Reader {
	return &Reader{src: src, logs: service, job: job}
}

// epochs is an inclusive range, which is empty if last is before first.
type epochs struct{ first, last model.Epoch }

// Summarize reads the span that a request names.
func (r *Reader) Summarize(ctx context.Context, request *reprisev1.GetTimelineRequest) (*reprisev1.Timeline, error) {
	life, err := r.life(ctx)
	if err != nil {
		return nil, err
	}
	span, err := r.between(ctx, life, request.From, request.To)
	if err == nil && request.From == nil && request.To == nil {
		span, err = r.affordable(ctx, life)
	}
	if err != nil {
		return nil, err
	}
	var first, last, from time.Time
	for at, epoch := range map[*time.Time]model.Epoch{&first: life.first, &last: life.last, &from: min(span.first, life.last)} {
		if *at, err = r.timeOf(ctx, epoch); err != nil {
			return nil, err
		}
	}
	s := newSummary(clamp(request.From, from, first, last), clamp(request.To, last, first, last), request.Process)
	s.first, s.last = first, last

	if err := r.read(ctx, epochs{life.first, span.first - 1}, openingBytes, s.learn); errors.Is(err, errEnough) {
		s.skip()
	} else if err != nil {
		return nil, err
	}
	r.mu.Lock()
	r.summary = s
	r.mu.Unlock()
	err = r.read(ctx, span, 0, func(block *reprisev1.Block) error {
		r.mu.Lock()
		defer r.mu.Unlock()
		return s.add(block)
	})
	timeline := r.Latest()
	timeline.ReadTo = timeline.To
	return timeline, err
}

// Latest returns what Summarize has read so far, or nil. It may be called meanwhile.
func (r *Reader) Latest() *reprisev1.Timeline {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.summary == nil {
		return nil
	}
	return r.summary.snapshot()
}

func clamp(asked *timestamppb.Timestamp, otherwise, first, last time.Time) time.Time {
	switch at := asked.AsTime(); {
	case asked == nil:
		return otherwise
	case at.Before(first):
		return first
	case at.After(last):
		return last
	default:
		return at
	}
}

// life returns the job's verified epochs. It waits for the first, and for the last of a job that has ended.
func (r *Reader) life(ctx context.Context) (epochs, error) {
	if r.job.StartEpoch == 0 || r.job.State == reprisev1.JobState_JOB_STATE_REFUSED {
		return epochs{}, fmt.Errorf("%w: job %d never started, so it has no records", records.ErrBadQuery, r.job.Id)
	}
	life := epochs{model.Epoch(r.job.StartEpoch), model.Epoch(r.job.EndEpoch)}
	head, err := r.src.Await(ctx, max(life.first, life.last))
	if life.last == 0 {
		life.last = head.Chained
	}
	return life, err
}

// between narrows a range to the epochs of those times, either of which may be nil.
func (r *Reader) between(ctx context.Context, span epochs, from, to *timestamppb.Timestamp) (_ epochs, err error) {
	if from != nil && to != nil && to.AsTime().Before(from.AsTime()) {
		return span, fmt.Errorf("%w: from is after to", records.ErrBadQuery)
	}
	if from != nil {
		span.first, err = records.FirstEpochAt(ctx, r.src, span.first, span.last, from.AsTime())
	}
	if to != nil && err == nil {
		span.last, err = records.FirstEpochAt(ctx, r.src, span.first, span.last, to.AsTime().Add(1))
		span.last--
	}
	return span, err
}

func (r *Reader) timeOf(ctx context.Context, epoch model.Epoch) (time.Time, error) {
	times, err := r.src.Times(ctx, epoch, epoch)
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(0, int64(times[0])), nil
}

// affordable returns as much of the end of a job as holds about defaultBytes, judging by its middle.
func (r *Reader) affordable(ctx context.Context, life epochs) (epochs, error) {
	length := life.last - life.first + 1
	if length <= 2*probeEpochs {
		return life, nil
	}
	middle, bytes := life.first+length/2, 1
	err := r.read(ctx, epochs{middle, middle + probeEpochs - 1}, defaultBytes, func(block *reprisev1.Block) error {
		bytes += len(block.ProtoReflect().GetUnknown())
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return life, err
	}
	life.first = life.last - min(length-1, model.Epoch(defaultBytes*probeEpochs/bytes))
	return life, nil
}

// read visits the blocks of a range. Unless maxBytes is 0, it stops with errEnough after the block that passes it.
func (r *Reader) read(ctx context.Context, span epochs, maxBytes int, visit func(*reprisev1.Block) error) error {
	if span.last < span.first {
		return nil
	}
	request := &reprisev1.LogsRequest{Job: r.job.Id, FromEpoch: uint64(span.first), ThroughEpoch: uint64(span.last)}
	bytes := 0
	return r.logs.Stream(ctx, records.Query{Request: request, Job: r.job, Binary: true, Whole: true}, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			if err := visit(block); err != nil {
				return err
			}
			if bytes += len(block.ProtoReflect().GetUnknown()); maxBytes > 0 && bytes > maxBytes {
				return errEnough
			}
		}
		return nil
	})
}

// each visits the records of a block that logs left encoded, with their indexes.
func each(block *reprisev1.Block, visit func(index uint32, packed record.Packed) error) error {
	rest := []byte(block.ProtoReflect().GetUnknown())
	for index := uint32(0); len(rest) > 0; index++ {
		var packed []byte
		if _, packed, rest = nextField(rest); packed == nil {
			return record.ErrMalformed
		}
		if err := visit(index, packed); err != nil {
			return err
		}
	}
	return nil
}

// nextField returns the first field of a message, with its content if it has a length, and what follows it.
func nextField(message []byte) (number protowire.Number, content, rest []byte) {
	number, wireType, n := protowire.ConsumeTag(message)
	if n < 0 {
		return 0, nil, nil
	}
	size := protowire.ConsumeFieldValue(number, wireType, message[n:])
	if size < 0 {
		return 0, nil, nil
	}
	if wireType == protowire.BytesType {
		content, _ = protowire.ConsumeBytes(message[n:])
	}
	return number, content, message[n+size:]
}

// processOf returns the process that a record is about, without decoding the rest.
func processOf(packed record.Packed) (pid uint64, ok bool) {
	field := protowire.Number(1)
	switch packed.Kind() {
	case record.KindDelivery, record.KindTelemetry, record.KindRejection, record.KindEscalation:
	case record.KindProcess:
		field = 2
	default:
		return 0, false
	}
	_, message, _ := nextField(packed)
	// Fields are in order, and process 0 is left out.
	for len(message) > 0 {
		number, _, n := protowire.ConsumeTag(message)
		if number == field {
			pid, _ = protowire.ConsumeVarint(message[n:])
		}
		if number >= field {
			break
		}
		_, _, message = nextField(message)
	}
	return pid, true
}

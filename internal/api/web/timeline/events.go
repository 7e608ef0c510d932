package timeline

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/history/records"
)

const (
	defaultEvents, maxEvents = 100, 1000
	// pageBytes is how much one page may read in search of its events.
	pageBytes = 32 << 20
)

// Events returns a page of the records that match a request, in their original order.
func (r *Reader) Events(ctx context.Context, request *reprisev1.ListEventsRequest) (*reprisev1.ListEventsResponse, error) {
	if err := records.CheckKinds(request.Kinds); err != nil {
		return nil, err
	}
	span, err := r.life(ctx)
	if err == nil {
		span, err = r.between(ctx, span, request.From, request.To)
	}
	if err != nil {
		return nil, err
	}
	start, matches := request.Start, matcher(request)
	span.first = max(span.first, model.Epoch(start.GetEpoch()))
	limit := int(min(cmp.Or(request.Limit, defaultEvents), maxEvents))

	response, bytes := new(reprisev1.ListEventsResponse), 0
	err = r.read(ctx, span, 0, func(block *reprisev1.Block) error {
		order := cmp.Or(cmp.Compare(block.Epoch, start.GetEpoch()), cmp.Compare(block.Part, start.GetPart()))
		return each(block, func(index uint32, packed record.Packed) error {
			if order < 0 || order == 0 && index < start.GetIndex() {
				return nil
			}
			if bytes <= pageBytes && !matches(packed) {
				bytes += len(packed)
				return nil
			}
			place := &reprisev1.Place{Job: block.Job, Part: block.Part, Epoch: block.Epoch, Index: index}
			if bytes > pageBytes || len(response.Events) == limit {
				response.Next = place
				return errEnough
			}
			bytes += len(packed)
			decoded, err := packed.Decode()
			if err != nil {
				return err
			}
			kind, text := debugger.Describe(decoded)
			response.Events = append(response.Events, &reprisev1.Event{Epoch: block.Epoch, Time: block.Time, Kind: kind, Text: text, Place: place})
			return nil
		})
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return response, err
}

// faultOf returns the fault that a record names, or 0.
func faultOf(packed record.Packed) uint64 {
	if kind := packed.Kind(); kind != record.KindReservation && kind != record.KindEscalation {
		return 0
	}
	decoded, _ := packed.Decode() // What does not decode names none.
	return cmp.Or(decoded.GetReservation().GetFault(), decoded.GetEscalation().GetFault())
}

func matcher(request *reprisev1.ListEventsRequest) func(record.Packed) bool {
	fields := (*reprisev1.Record)(nil).ProtoReflect().Descriptor().Fields()
	var kinds []record.Kind
	for _, name := range slices.Compact(slices.Sorted(slices.Values(request.Kinds))) {
		kinds = append(kinds, record.Kind(fields.ByName(protoreflect.Name(name)).Number()))
	}
	return func(packed record.Packed) bool {
		if kinds != nil && !slices.Contains(kinds, packed.Kind()) {
			return false
		}
		if request.Fault != 0 && faultOf(packed) != request.Fault {
			return false
		}
		if request.Process == nil {
			return true
		}
		pid, ok := processOf(packed)
		return ok && pid == *request.Process
	}
}

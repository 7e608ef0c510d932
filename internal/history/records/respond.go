package records

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
)

const (
	// responseBytes is the size at which a response is sent.
	responseBytes = 512 << 10
	// blockOverhead is about what a block adds to its records.
	blockOverhead = 32
)

var recordsField = (*reprisev1.Block)(nil).ProtoReflect().Descriptor().Fields().ByName("records").Number()

// responder gathers blocks into responses.
type responder struct {
	clock
	kinds  record.Filter
	binary bool
	whole  bool
	raw    func(model.CellDigest, []byte) error
	send   func(*reprisev1.LogsResponse) error

	blocks []*reprisev1.Block
	bytes  int
}

// add appends a checked block.
func (r *responder) add(ctx context.Context, d model.CellDigest, records []byte) error {
	if r.raw != nil {
		return r.raw(d, records)
	}
	var encoded []byte
	if r.kinds == (record.Filter{}) {
		encoded = r.newPiece(len(records))
	}
	for packed := range record.All(records) {
		if !r.kinds.WantsKind(packed.Kind()) {
			continue
		}
		// A response is copied on its way out, and decoded it takes many times its size. In pieces, the client reads while we write.
		if !r.whole && len(encoded) >= responseBytes {
			if err := r.addEncoded(ctx, d, encoded); err != nil {
				return err
			}
			encoded = r.newPiece(len(records))
		}
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, recordsField, protowire.BytesType), packed)
	}
	return r.addEncoded(ctx, d, encoded)
}

// newPiece returns room for as much of a block of that size as goes into one response.
func (r *responder) newPiece(size int) []byte {
	if !r.whole {
		size = min(size, responseBytes)
	}
	return make([]byte, 0, size+size/8+1)
}

// addEncoded appends records, encoded as the field of a Block.
func (r *responder) addEncoded(ctx context.Context, d model.CellDigest, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	if r.bytes > 0 && r.bytes+len(encoded) > responseBytes {
		if err := r.flush(ctx, d.Epoch-1); err != nil {
			return err
		}
	}
	block := new(reprisev1.Block)
	if r.binary {
		block.ProtoReflect().SetUnknown(encoded)
	} else if err := proto.Unmarshal(encoded, block); err != nil {
		return err
	}
	at, err := r.timeOf(ctx, d.Epoch)
	if err != nil {
		return err
	}
	block.Epoch, block.Time, block.Job, block.Part = uint64(d.Epoch), at, uint64(d.Cell.Job()), uint32(d.Cell.Part())
	r.blocks, r.bytes = append(r.blocks, block), r.bytes+len(encoded)+blockOverhead
	return nil
}

// flush sends what has gathered, with which nothing is missing through that epoch.
func (r *responder) flush(ctx context.Context, through model.Epoch) error {
	response := &reprisev1.LogsResponse{Blocks: r.blocks, ThroughEpoch: uint64(through)}
	r.blocks, r.bytes = nil, 0
	if through > 0 && r.raw == nil {
		var err error
		if response.ThroughTime, err = r.timeOf(ctx, through); err != nil {
			return err
		}
	}
	return r.send(response)
}

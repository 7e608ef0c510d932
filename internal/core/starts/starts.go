// Package starts reads and completes the decisions that start cells. It is pure.
//
// A program reaches each shard once between two checkpoints, in a start that says
// to keep it. Later starts there are short: they only name that one. A reader of a
// whole shard has seen it, and a reader of one cell fetches it and calls Complete.
package starts

import (
	"crypto/sha256"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// startField is the number of Decision.start.
const startField protowire.Number = 1

// ProgramHash returns the name under which a program is stored, and by which a start covers it.
func ProgramHash(p *journalpb.Program) []byte {
	h := sha256.New()
	h.Write(p.GetBytecode())
	h.Write([]byte(p.GetSource()))
	return h.Sum(nil)
}

// Of returns the start that an input holds, or nil. It costs next to nothing for other inputs.
func Of(in *model.Input) *journalpb.Start {
	start, _ := split(in)
	return start
}

// split returns a start, which is always its cell's first decision, and the encoded decisions after it.
func split(in *model.Input) (start *journalpb.Start, rest []byte) {
	if in.Kind != model.KindDecision {
		return nil, nil
	}
	_, _, tagSize := protowire.ConsumeTag(in.Body)
	encoded, size := protowire.ConsumeBytes(in.Body[max(tagSize, 0):])
	if field, _, _ := protowire.ConsumeTag(encoded); tagSize < 0 || field != startField {
		return nil, nil
	}
	var first journalpb.Decision
	if proto.Unmarshal(encoded, &first) != nil {
		return nil, nil
	}
	return first.GetStart(), in.Body[tagSize+size:]
}

// Encode returns a start as the beginning of a decision input's body.
func Encode(start *journalpb.Start) []byte {
	return model.Marshal(&journalpb.Decisions{Decisions: []*journalpb.Decision{{Kind: &journalpb.Decision_Start{Start: start}}}})
}

// Complete returns the body of an input that holds a start, as it would be if no other job had that program.
func Complete(in *model.Input, program *journalpb.Program) []byte {
	start, rest := split(in)
	start.Program, start.KeepProgram, start.ProgramFrom = program, false, nil
	return append(Encode(start), rest...)
}

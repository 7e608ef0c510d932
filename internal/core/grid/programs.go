package grid

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// resolveProgram returns the submission's program, and keeps it for later submissions if there is room.
func (g *Grid) resolveProgram(s *journalpb.Submit) (*journalpb.Program, *refusal) {
	if s.Program != nil && !bytes.Equal(starts.ProgramHash(s.Program), s.ProgramHash) {
		return nil, refuse(reprisev1.Reason_REASON_MALFORMED, "the program does not match its hash; submit it again")
	}
	stored, known := g.programs.Get(string(s.ProgramHash))
	if known {
		stored.LastUsed = int64(g.now())
	}
	switch {
	case s.Program == nil && known:
		return stored.Program, nil
	case s.Program == nil:
		return nil, refuse(reprisev1.Reason_REASON_UNKNOWN_PROGRAM, "the grid no longer holds this program; submit it again with its source")
	case !known && g.programBytes+proto.Size(s.Program) <= maxProgramBytes:
		g.keepProgram(&journalpb.GridProgram{Hash: s.ProgramHash, Program: s.Program, LastUsed: int64(g.now())})
	}
	return s.Program, nil
}

func (g *Grid) keepProgram(p *journalpb.GridProgram) {
	g.programs.Set(string(p.Hash), p)
	g.programBytes += proto.Size(p.Program)
}

func (g *Grid) forgetPrograms() {
	for _, p := range g.programs.Values() {
		if model.Time(p.LastUsed)+retention <= g.now() {
			g.programs.Delete(string(p.Hash))
			g.programBytes -= proto.Size(p.Program)
		}
	}
}

// start tells a job's parts to begin. A program that may be shared goes to each shard once.
//
// Which start brings it depends on other jobs, so the Sent record covers the start
// without it. The program's hash stands in.
func (g *Grid) start(j *job, start *journalpb.Start, shared *journalpb.GridProgram) {
	program := start.Program
	start.Program = nil
	g.out.bare = appendMessage(g.out.bare[:0], start)
	for _, p := range j.parts {
		g.out.encoded = append(g.out.encoded[:0], g.out.bare...)
		bare := g.listEncoded(startField)
		g.deliver(p, bare)
		p.bareBytes = len(bare)
		var from *journalpb.StartRef
		if shared != nil {
			from = g.bring(shared, p.cell)
		}
		if from != nil {
			p.start = slices.Clone(g.encodeShortStart(from))
		} else {
			start.Program, start.KeepProgram = program, shared != nil
			p.start = slices.Clone(g.encode(startField, start))
		}
	}
}

// encodeShortStart is encode for the bare start with a program_from. It spares encoding the spec again.
func (g *Grid) encodeShortStart(from *journalpb.StartRef) []byte {
	const programFromField = 10
	bare, at := g.out.bare, 0
	for at < len(bare) {
		number, _, size := protowire.ConsumeField(bare[at:])
		if number > programFromField {
			break
		}
		at += size
	}
	g.out.inner = appendMessage(g.out.inner[:0], from)
	head := protowire.AppendTag(append(g.out.encoded[:0], bare[:at]...), programFromField, protowire.BytesType)
	g.out.encoded = append(protowire.AppendBytes(head, g.out.inner), bare[at:]...)
	return g.listEncoded(startField)
}

// sharedProgram returns the stored program, if a job may take it from an earlier start. Shards
// keep only programs that have been submitted twice or have several parts, as many are used once.
func (g *Grid) sharedProgram(start *journalpb.Start, seenBefore bool) *journalpb.GridProgram {
	stored, known := g.programs.Get(string(start.ProgramHash))
	if known && (seenBefore || partCount(start.Spec) > 1) && stored.Program.GetFilename() == start.Program.GetFilename() {
		return stored
	}
	return nil
}

// bring returns the start that brought a program to a cell's shard, or nil if the cell's own is to.
func (g *Grid) bring(program *journalpb.GridProgram, cell model.CellID) *journalpb.StartRef {
	at, found := slices.BinarySearchFunc(program.Brought, cell, func(ref *journalpb.StartRef, cell model.CellID) int {
		other := model.CellID(ref.Cell)
		return cmp.Or(cmp.Compare(other.Lane(), cell.Lane()), cmp.Compare(other.Shard(), cell.Shard()))
	})
	if !found {
		program.Brought = slices.Insert(program.Brought, at, &journalpb.StartRef{Cell: uint64(cell), Epoch: uint64(g.Epoch())})
		return nil
	}
	// An epoch's decisions lie in order of cell, and a plan may start a lower one later.
	if ref := program.Brought[at]; model.Epoch(ref.Epoch) == g.Epoch() && model.CellID(ref.Cell) > cell {
		program.Brought[at] = &journalpb.StartRef{Cell: uint64(cell), Epoch: ref.Epoch}
		return nil
	}
	return program.Brought[at]
}

// recallPrograms follows the shards, which forget at a checkpoint what they were brought.
func (g *Grid) recallPrograms() {
	g.programs.Scan(func(_ string, p *journalpb.GridProgram) bool {
		p.Brought = nil
		return true
	})
}

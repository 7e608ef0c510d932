// Package tape plays a run of inputs through the grid, cells or a ledger, and sums up all that the rules decide.
//
// scripts/record-corpus builds this same package against a release, to learn what that release decided.
// So it uses only what the machines offered in every release.
package tape

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Mark sums up one epoch. Records covers the blocks and all that left the machines, and State the
// checkpoint, which holds the fuel and memory that each cell has used.
type Mark struct {
	Epoch          model.Epoch
	Records, State uint32
}

// Manner is a way to play a tape. None may change a mark.
type Manner struct {
	// Restored goes on from each checkpoint, and not from the machine that wrote it.
	Restored bool
	// Watched runs cells in short slices under an observer.
	Watched bool
	// AskGrid, if set, is called after each seal.
	AskGrid func(*grid.Grid)
	// Log, if set, gets every record as text.
	Log io.Writer
}

// Play returns a mark for each epoch in which something was written or saved.
// A tape with seals is the grid's, and one with markers is a data lane's. One that begins with
// the journal's own bookkeeping is for a lane's ledger.
func Play(packed []byte, manner Manner) ([]Mark, error) {
	if err := model.Validate(packed); err != nil {
		return nil, err
	}
	p := &player{Manner: manner, sum: crc32.NewIEEE()}
	for in := range model.Inputs(packed) {
		if !in.Kind.ForMachines() {
			return p.playLedger(packed)
		}
		if in.Kind == model.KindMarker {
			return p.playCells(packed)
		}
	}
	return p.playGrid(packed)
}

type player struct {
	Manner
	marks []Mark

	// What the open epoch has given so far.
	sum   hash.Hash32
	given []given
	state []byte
}

// given is something that a cell has handed over. Cells take turns in no fixed order, but each keeps its own.
type given struct {
	cell  model.CellID
	bytes []byte
	block bool
}

func (p *player) endEpoch(epoch model.Epoch) {
	slices.SortStableFunc(p.given, func(a, b given) int { return cmp.Compare(a.cell, b.cell) })
	for _, g := range p.given {
		p.sum.Write(g.bytes)
		if g.block && p.Log != nil {
			records, _ := record.Decode(g.bytes)
			for _, r := range records {
				fmt.Fprintf(p.Log, "epoch %d, %v: %.2000s\n", epoch, g.cell, r)
			}
		}
	}
	if len(p.given) > 0 || p.state != nil {
		p.marks = append(p.marks, Mark{epoch, p.sum.Sum32(), crc32.ChecksumIEEE(p.state)})
	}
	p.sum.Reset()
	p.given, p.state = nil, nil
}

func (p *player) playGrid(packed []byte) ([]Mark, error) {
	g := grid.New()
	for in := range model.Inputs(packed) {
		if g.Apply(in); in.Kind != model.KindSeal {
			continue
		}
		seal, err := in.Seal()
		if err != nil {
			return nil, err
		}
		outcome := g.Seal(seal)
		if len(outcome.Records) > 0 {
			p.Block(model.CellDigest{}, outcome.Records)
		}
		for _, decision := range outcome.Decisions {
			p.given = append(p.given, given{bytes: decision.Append(nil)})
		}
		if p.AskGrid != nil {
			p.AskGrid(g)
		}
		if seal.Checkpoint {
			if p.state = g.Save(); p.Restored {
				if g, err = grid.Load(p.state); err != nil {
					return nil, err
				}
			}
		}
		p.endEpoch(seal.Epoch)
	}
	return p.marks, nil
}

func (p *player) playCells(packed []byte) ([]Mark, error) {
	programs := new(cell.Programs)
	set, epoch := shard.New(programs, p), model.Epoch(0)
	settle := func() (err error) {
		slice := int64(1 << 40)
		if p.Watched {
			slice = 3001
			set.Observe(func(model.CellID, cell.Place, cell.Cause, cell.Detail) {})
		}
		for set.End(); set.Run(slice); {
		}
		for _, id := range set.Cells() {
			if p.Watched && p.state != nil {
				set.Inspect(id)
			}
		}
		if p.state != nil && p.Restored {
			set, err = shard.Load(p.state, programs, p)
		}
		p.endEpoch(epoch)
		return err
	}
	for in := range model.Inputs(packed) {
		if in.Kind == model.KindMarker {
			if err := settle(); err != nil {
				return nil, err
			}
			epoch = in.Epoch
		}
		if err := set.Push(in); err != nil {
			return nil, err
		}
	}
	err := settle()
	return p.marks, err
}

// Block implements shard.Sink.
func (p *player) Block(digest model.CellDigest, records []byte) {
	p.given = append(p.given, given{digest.Cell, slices.Clone(records), true})
}

// Checkpoint implements shard.Sink.
func (p *player) Checkpoint(_ model.Epoch, state shard.State) { p.state = state.Bytes() }

// Crossing implements shard.Sink.
func (p *player) Crossing(in *model.Input, _ bool) {
	p.given = append(p.given, given{cell: model.CellID(in.Source), bytes: in.Append(nil)})
}

// Output implements shard.Sink.
func (p *player) Output(out *meshpb.Output) {
	var packed []byte
	for _, n := range []uint64{out.Address, out.Reservation, out.Number, uint64(out.Tag)} {
		packed = binary.AppendUvarint(packed, n)
	}
	p.given = append(p.given, given{cell: model.CellID(out.Cell), bytes: append(packed, model.Marshal(out.Payload)...)})
}

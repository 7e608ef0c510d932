package shard

import (
	"cmp"
	"io"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

const (
	// A cell that is behind stays in memory for stayFuel for each of its bytes, which is more than its round trip to the disk takes.
	stayFuel = 4
	// spillPieceBytes are written at a time.
	spillPieceBytes = 256 << 10
)

// image is a cell in the bytes that a checkpoint would hold. If its slot has entered an epoch, the cell is only shelved, and keeps its open block.
type image struct {
	bytecode string
	state    stored.Bytes
	hash     uint64
	flights  []Flight
	// unread marks a cell of a checkpoint. Only its bytecode and state are known, so it is loaded before the next one.
	unread bool
}

// spilling is the part of a slot that lets its cell leave memory. Like any save and restore, that changes no output.
type spilling struct {
	// image is set while the cell is on the disk.
	image *image
	// stay is the fuel that the cell may use to catch up, before it leaves again.
	stay int64
	// recalled says that it has been loaded, and has entered no epoch since.
	recalled bool
	// unwritable says that the disk has refused it since the last Weigh.
	unwritable bool
	// ousted says that it is to leave in its next turn, if it then waits for a marker.
	ousted bool
}

func (sl *slot) live() bool    { return sl.image != nil || sl.away || sl.cell.Live() }
func (sl *slot) leaving() bool { return sl.account != nil && sl.account.Leaving() && !sl.unwritable }

// mayLeave reports whether a cell with work ahead of it has had its turn in memory.
func (sl *slot) mayLeave(open *marker) bool {
	return !sl.recalled && (sl.stay <= 0 || sl.at == open || sl.throttled)
}

// Spilled returns how many cells are on the disk.
func (g *Governed) Spilled() int { return g.spilled }

// Evict has the next Run spill those of the cells that are parked, and reports whether there are any.
// The others look at their accounts after each epoch.
func (g *Governed) Evict(ids []model.CellID) (any bool) {
	for _, id := range ids {
		if sl := g.byID[id]; sl != nil && sl.at == nil && !sl.away && sl.leaving() {
			g.enqueue(sl)
			any = true
		}
	}
	return any
}

// Oust is Evict for the cells that wait for a marker. They are loaded again to close their epoch, so this is for when the marker is overdue.
func (g *Governed) Oust(ids []model.CellID) {
	for _, id := range ids {
		if sl := g.byID[id]; sl != nil && sl.listedOpen && !sl.away && sl.leaving() {
			sl.ousted = true
			g.enqueue(sl)
		}
	}
}

// AwaitsMarker reports whether a cell has done all that the open epoch holds so far.
func (g *Governed) AwaitsMarker(id model.CellID) bool {
	sl := g.byID[id]
	return sl != nil && sl.listedOpen
}

// spill sends a cell that has settled to the disk, if its account says so.
func (g *Governed) spill(sl *slot) (left bool) {
	if !sl.leaving() || sl.saver != nil || !sl.cell.Live() {
		return false
	}
	// It may have been picked for its garbage.
	if g.weigh(sl); !sl.leaving() {
		return false
	}
	c, env, size, entered := sl.cell, g.errandsEnv(), sl.weight, sl.entered
	var saved *image
	sl.away = true
	g.governor.Away(Errand{Fuel: size, Rank: Short, Work: func() {
		c.Use(env)
		if file, err := g.governor.Create(size); err == nil {
			saved = write(c, file)
		}
		if saved != nil && entered {
			c.ShelveSaved(saved.state)
		}
	}, Back: func(time.Duration) {
		if sl.unwritable = saved == nil; !sl.unwritable {
			if sl.account.Close(); !entered {
				sl.cell = cell.New(sl.id, g.env)
			}
			sl.account, sl.granted, sl.asking = nil, 0, false
			sl.image, sl.savedBytes, sl.flying = saved, saved.state.Size(), flying{}
			g.spilled++
		}
		if sl.unwritable || sl.at == nil || g.closed {
			g.comeBack(sl)
		} else {
			sl.away = false
			g.hold(sl) // or it would take back the room that others have waited for
		}
	}})
	return true
}

// errandsEnv returns an Env in which a cell can be saved or loaded on another thread.
func (g *Governed) errandsEnv() *cell.Env {
	return &cell.Env{Surroundings: cell.Surroundings{Programs: g.env.Programs}}
}

// write returns nil if the disk fails.
func write(c *cell.Cell, file stored.File) *image {
	hash, saver := newHash(c.ID()), c.NewSaver()
	to := io.MultiWriter(hash, file)
	var failure error
	saver.Spill = func(piece []byte) {
		_, err := to.Write(piece)
		failure = cmp.Or(failure, err)
	}
	for last := false; !last; {
		var piece []byte
		piece, last = saver.Next(spillPieceBytes)
		saver.Spill(piece)
	}
	state := stored.Section(file, 0, file.Size())
	flights, err := fileFlights(c, file)
	if cmp.Or(failure, err) != nil || !saver.Loadable() {
		return nil
	}
	return &image{bytecode: c.Program().Bytecode(), state: state, hash: hash.Sum64(), flights: flights}
}

// recall starts to load a cell that has work, or has it wait for room.
func (g *Governed) recall(sl *slot) {
	if sl.throttled || g.accountOf(sl).Room(sl.weight+sl.savedBytes) == 0 {
		g.hold(sl)
		return
	}
	id, c, saved, env, entered := sl.id, sl.cell, sl.image, g.errandsEnv(), sl.entered
	var err error
	sl.away = true
	g.governor.Away(Errand{Fuel: sl.weight, Rank: Short, Work: func() {
		if entered {
			c.Use(env)
			err = c.Unshelve()
		} else {
			c, err = read(id, saved, env)
		}
	}, Back: func(time.Duration) {
		switch {
		case g.closed:
		case err != nil:
			sl.away = false
			g.governor.Lost(id, err)
			return
		default:
			sl.cell, sl.image, sl.stay, sl.recalled, sl.weighDue = c, nil, stayFuel*sl.weight, !entered, true
			sl.flightsDue = true
			if g.spilled--; saved.unread {
				g.moveOn(sl, sl.at.epoch-1)
			}
		}
		g.comeBack(sl)
	}})
}

func read(id model.CellID, saved *image, env *cell.Env) (*cell.Cell, error) {
	program, err := env.Programs.Decode([]byte(saved.bytecode))
	if err != nil {
		return nil, err
	}
	return cell.Load(id, program, saved.state, env)
}

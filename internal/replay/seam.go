package replay

import (
	"crypto/sha256"
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// seam stands for all that a replay holds between two epochs, as SHA-256 prints.
// The stretch before a cut derives one, and the stretch after it loads one.
type seam struct {
	grid  model.Hash
	cells cellPrints
	// inFlight are the crossings that wait for their stamps.
	inFlight map[crossingKey]model.Hash
	// awaited are the stamps that wait for their crossings, where a replay has diverged.
	awaited map[crossingKey]bool
	// irregular marks a state that no checkpoint can stand for.
	irregular bool
}

func newSeam() *seam {
	return &seam{cells: cellPrints{}, inFlight: map[crossingKey]model.Hash{}, awaited: map[crossingKey]bool{}}
}

func (s *seam) addInFlight(key crossingKey, print model.Hash) {
	_, twice := s.inFlight[key]
	s.irregular, s.inFlight[key] = s.irregular || twice, print
}

func (s *seam) addOutbox(crossings []byte) {
	for in := range model.Inputs(crossings) {
		s.addInFlight(keyOf(in), sha256.Sum256(in.Append(nil)))
	}
}

func (s *seam) addMatcher(m *matcher) {
	for _, stamp := range m.waiting() {
		s.awaited[keyOf(&stamp.Input)] = true
	}
	for _, in := range m.derived {
		s.addOutbox(in.Append(nil))
	}
}

// addWorkers adds what some workers ended with, and unless opening is nil, adds to that what they loaded.
func (s *seam) addWorkers(workers []*worker, opening *seam) {
	for _, w := range workers {
		s.addMatcher(w.matcher)
		if maps.Copy(s.cells, w.closing); opening != nil {
			maps.Copy(opening.cells, w.opening)
		}
	}
}

func (s *seam) encode() *journalpb.ReplaySeam {
	encoded := &journalpb.ReplaySeam{Irregular: s.irregular}
	print := func(key crossingKey, hashes ...model.Hash) *journalpb.ReplayPrint {
		return &journalpb.ReplayPrint{Cell: uint64(key.cell), Source: key.source, Seq: key.seq, Hashes: model.JoinHashes(hashes)}
	}
	for id, c := range s.cells {
		encoded.Cells = append(encoded.Cells, print(crossingKey{cell: id}, c.program, c.state))
	}
	for key, hash := range s.inFlight {
		encoded.InFlight = append(encoded.InFlight, print(key, hash))
	}
	for key := range s.awaited {
		encoded.Awaited = append(encoded.Awaited, print(key))
	}
	return encoded
}

// add takes another machine's part of the seam.
func (s *seam) add(encoded *journalpb.ReplaySeam) {
	key := func(p *journalpb.ReplayPrint) crossingKey { return crossingKey{p.Source, p.Seq, model.CellID(p.Cell)} }
	s.irregular = s.irregular || encoded.GetIrregular()
	for _, p := range encoded.GetCells() {
		hashes := model.SplitHashes(p.Hashes)
		s.cells[model.CellID(p.Cell)] = cellPrint{hashes[0], hashes[1]}
	}
	for _, p := range encoded.GetInFlight() {
		s.addInFlight(key(p), model.Hash(p.Hashes))
	}
	for _, p := range encoded.GetAwaited() {
		s.awaited[key(p)] = true
	}
}

type cellPrint struct{ program, state model.Hash }

type cellPrints map[model.CellID]cellPrint

// add takes the cells of a ShardState, which a shard.Set has saved or loaded.
func (p cellPrints) add(state []byte) error {
	var saved journalpb.ShardState
	if err := proto.Unmarshal(state, &saved); err != nil {
		return err
	}
	programs := make([]model.Hash, len(saved.Programs))
	for i, bytecode := range saved.Programs {
		programs[i] = sha256.Sum256(bytecode)
	}
	for _, c := range saved.Cells {
		p[model.CellID(c.Id)] = cellPrint{programs[c.Program], sha256.Sum256(c.State)}
	}
	return nil
}

// noteSeams completes the stretch's seams, once the run has come to rest.
func (r *gridRun) noteSeams() error {
	s := r.stretch
	if s.closing == nil {
		s.closing = newSeam() // for its crossings alone
	} else if s.divergence == nil {
		s.closing.grid = sha256.Sum256(r.controller.grid.Save())
	}
	s.closing.addMatcher(r.controller.matcher)
	if s.closing.addWorkers(r.locals, s.opening); r.options.Origin != nil {
		r.tellAll(func() *journalpb.ReplayOrder { return &journalpb.ReplayOrder{Seams: true} })
	}
	return r.scheduler.rest()
}

// addSeams takes a machine's answer.
func (r *gridRun) addSeams(result *journalpb.ReplayResult) {
	if r.stretch.closing.add(result.Closing); r.stretch.opening != nil {
		r.stretch.opening.add(result.Opening)
	}
}

// join reports whether a stretch did just what the one before would have done,
// had that gone on. If so, its closing seam is made the one that would have resulted.
//
// A checkpoint's outbox holds every crossing in flight, and also some that had been
// stamped already. So either side may have spare ones that the other lacks. They are
// harmless only if no later stamp has asked for them.
func join(before, after *stretch) bool {
	derived, loaded := before.closing, after.opening
	if derived.irregular || loaded.irregular || derived.grid != loaded.grid || !maps.Equal(derived.cells, loaded.cells) {
		return false
	}
	for key, crossing := range derived.inFlight {
		other, held := loaded.inFlight[key]
		if held && other != crossing || !held && after.closing.awaited[key] {
			return false
		}
		if _, sentAgain := after.closing.inFlight[key]; !held && !sentAgain {
			after.closing.inFlight[key] = crossing
		}
	}
	for key, crossing := range loaded.inFlight {
		if _, due := derived.inFlight[key]; due {
			continue
		}
		if after.closing.inFlight[key] != crossing {
			return false
		}
		delete(after.closing.inFlight, key)
	}
	return true
}

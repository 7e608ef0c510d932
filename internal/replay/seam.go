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
	awaited map[crossingKey]waitingStamp
	// irregular marks a state that no checkpoint can stand for.
	irregular bool
}

func newSeam() *seam {
	return &seam{cells: cellPrints{}, inFlight: map[crossingKey]model.Hash{}, awaited: map[crossingKey]waitingStamp{}}
}

func (s *seam) addInFlight(in *model.Input) {
	_, twice := s.inFlight[keyOf(in)]
	s.irregular = s.irregular || twice
	s.inFlight[keyOf(in)] = sha256.Sum256(in.Append(nil))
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
func (r *gridRun) noteSeams() {
	s := r.stretch
	if s.closing == nil {
		s.closing = newSeam() // for its crossings alone
	} else if s.divergence == nil {
		s.closing.grid = sha256.Sum256(r.controller.grid.Save())
	}
	matchers := []*matcher{r.controller.matcher}
	for _, w := range r.locals {
		matchers = append(matchers, w.matcher)
		maps.Copy(s.closing.cells, w.closing)
		if s.opening != nil {
			maps.Copy(s.opening.cells, w.opening)
		}
	}
	for _, m := range matchers {
		s.closing.irregular = s.closing.irregular || len(m.superseded) > 0
		for _, stamp := range m.waiting() {
			s.closing.awaited[keyOf(&stamp.Input)] = stamp
		}
		for _, in := range m.derived {
			s.closing.addInFlight(&in)
		}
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
		_, awaited := after.closing.awaited[key]
		if held && other != crossing || !held && awaited {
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

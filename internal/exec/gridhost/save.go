package gridhost

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// save is a checkpoint of the grid. All hosts make it at the same seal, so none could cover for one
// that stopped for it. It takes a step in each of the host's turns, and after each seal.
type save struct {
	*grid.Saving
	pieces []stored.Bytes
	hash   *xxhash.Digest
	began  time.Duration
}

// All hosts and all workers save at once, and would take the routes' cores. So a host rests for restsPerStep times as long as each step took.
// It stops that after restsFor, so that a large grid is still saved before the next checkpoint.
const restsPerStep, restsFor = 3, time.Second

func (h *Host) beginSave() {
	for h.save != nil {
		h.saveStep()
	}
	h.save = &save{Saving: h.grid.BeginSave(), hash: xxhash.New(), began: h.env.Uptime()}
	h.env.After(0, h.save)
}

func (h *Host) continueSave(s *save) {
	// A copy that is starting again has forgotten its checkpoints.
	if s != h.save || !h.subscriber.Restored() {
		return
	}
	began, rest := h.env.Uptime(), time.Duration(0)
	if h.saveStep(); h.save == nil {
		return
	} else if began-s.began < restsFor {
		rest = restsPerStep * (h.env.Uptime() - began)
	}
	h.env.After(rest, s)
}

func (h *Host) saveStep() {
	s := h.save
	if s == nil {
		return
	}
	if piece := s.Step(); len(piece) > 0 {
		_, _ = s.hash.Write(piece)
		s.pieces = append(s.pieces, stored.Memory(piece))
	}
	if s.Done() {
		h.save = nil
		h.subscriber.AddHashedCheckpoint(stored.Join(s.pieces...), s.hash.Sum64(), nil)
		*s = save{} // Its timer may be pending. A host that catches up passes hundreds of checkpoints before any fires.
	}
}

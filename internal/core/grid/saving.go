package grid

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A step of a save takes about half a millisecond. It covers stepWeight windows, and a job counts as jobWeight of them.
const stepWeight, jobWeight = 2048, 16

// Saving is the state at one seal, being encoded in steps while the grid goes on.
//
// Jobs and their windows are nearly all of it. They are encoded in order of id, unless one is about to change
// before its turn. So whatever changes a job or a part, which includes its reservations, must preserve it first.
type Saving struct {
	grid  *Grid
	epoch model.Epoch
	// pieces encode what comes before the jobs.
	pieces []func() []byte
	// jobs are the ones that there were. Those from next through last are still to be encoded.
	jobs       *btree.Map[model.JobID, *job]
	next, last model.JobID
	packer     reservationPacker
}

// preservedJob is a job as it was. In saved, each of the parts is nil until it is preserved too.
type preservedJob struct {
	saved *journalpb.GridJob
	parts []*part
}

// Save returns the state at the latest seal. Equal histories give equal bytes,
// whatever was saved and loaded on the way. Buffered inputs are not included.
func (g *Grid) Save() []byte {
	var pieces [][]byte
	for s := g.BeginSave(); !s.Done(); {
		pieces = append(pieces, s.Step())
	}
	return slices.Concat(pieces...)
}

// BeginSave is Save for a caller that cannot stop for it. The save before must be done.
func (g *Grid) BeginSave() *Saving {
	if g.saving != nil {
		panic("grid: a save is under way")
	}
	g.saving = &Saving{grid: g, epoch: g.Epoch(), pieces: g.piecesButJobs(), jobs: g.jobs.Copy(), last: g.lastJob, packer: reservationPacker{now: g.now()}}
	return g.saving
}

// Done reports whether Step has returned all the bytes.
func (s *Saving) Done() bool { return s.grid.saving != s }

// Step returns the next bytes, which may be none. It must not be called between Decide and Report.
func (s *Saving) Step() []byte {
	if len(s.pieces) > 0 {
		return s.stepPieces()
	}
	state, weight := new(journalpb.GridState), 0
	s.jobs.Ascend(s.next, func(id model.JobID, j *job) bool {
		was := s.preserveJob(j)
		for _, p := range was.parts {
			if weight >= stepWeight {
				return false
			}
			weight += s.preserve(p)
		}
		state.Jobs, weight = append(state.Jobs, was.saved), weight+jobWeight
		s.next, j.preserved = id+1, nil
		return weight < stepWeight
	})
	if weight < stepWeight {
		s.grid.saving = nil
	}
	return model.Marshal(state)
}

// stepPieces joins small pieces, of which each device has one. A piece without bytes has used up its step.
func (s *Saving) stepPieces() (joined []byte) {
	const stepBytes = 16 << 10
	for len(s.pieces) > 0 && len(joined) < stepBytes {
		piece := s.pieces[0]()
		if s.pieces = s.pieces[1:]; len(piece) == 0 {
			break
		} else if joined == nil {
			joined = piece
		} else {
			joined = append(joined, piece...)
		}
	}
	return joined
}

// lacks reports whether a job is still to be encoded. A member may be made later than a job with a higher id.
func (s *Saving) lacks(j *job) bool {
	return s != nil && s.next <= j.id && j.id <= s.last && j.made <= s.epoch
}

// preserveJob must come before a change to a job.
func (g *Grid) preserveJob(j *job) {
	if g.saving.lacks(j) {
		g.saving.preserveJob(j)
	}
}

// preserve must come before a change to a part or its reservations. It covers the job too. A part that has ended changes no more.
func (g *Grid) preserve(p *part) {
	if g.saving.lacks(p.job) && !p.ended {
		g.saving.preserve(p)
	}
}

func (s *Saving) preserveJob(j *job) *preservedJob {
	if j.preserved == nil {
		j.preserved = &preservedJob{j.save(), j.parts}
		j.preserved.saved.Parts = make([]*journalpb.GridPart, len(j.parts))
	}
	return j.preserved
}

// preserve returns the weight of what it has done.
func (s *Saving) preserve(p *part) int {
	saved := &s.preserveJob(p.job).saved.Parts[p.cell.Part()]
	if *saved != nil {
		return 0
	}
	*saved = p.save(&s.packer)
	return p.held.Len() + p.bills.Len() + p.waiters.Len()
}

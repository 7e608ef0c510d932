package replay

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// digestEpochs is how many epochs' digests a PastGrid reads at a time.
const digestEpochs = 8192

// PastGrid is the grid as it ran in a history.
//
// A grid that 6b0dee3a loaded could decide otherwise than the one that saved it, and no input says where that happened. So in
// a history with such rules, an epoch whose records differ from the saved digest is tried again as if the grid had been loaded, or
// had not. A stored checkpoint after the start is used only if this grid derives the very same bytes. If nothing fits, or the
// history cannot be read, the first outcome stands, and whoever verifies it reports the difference.
type PastGrid struct {
	*grid.Grid
	src   history.Source
	began loading
	// inDoubt is set from the first epoch under such rules, and resigned once there is no more to try or to compare with.
	inDoubt, resigned bool
	// digests are those that are left of the epochs up to read.
	digests []model.CellDigest
	read    model.Epoch
}

// loading is how a grid comes to be: from a checkpoint, without the elder callers that had started by some epoch.
type loading struct{ checkpoint, forgotten model.Epoch }

// LoadPast starts from one of a history's checkpoints of the grid.
func LoadPast(src history.Source, state []byte) (*PastGrid, error) {
	g, err := grid.Load(state)
	if err != nil {
		return nil, err
	}
	return &PastGrid{Grid: g, src: src, began: loading{checkpoint: g.Epoch()}}, nil
}

// Seal is that of the grid, which it may replace.
func (p *PastGrid) Seal(ctx context.Context, seal model.Seal) *grid.Outcome {
	outcome := p.Grid.Seal(seal)
	if p.inDoubt = p.inDoubt || !p.Rules().LoadsExactly(); !p.inDoubt || p.resigned {
		return outcome
	}
	saved, known := p.savedDigest(ctx)
	if p.resigned = !known; !known || digestOf(outcome) == saved {
		return outcome
	}
	for _, way := range p.loadings(ctx) {
		var other *grid.Outcome
		g, err := p.runAgain(ctx, way, seal.Epoch, func(_ *grid.Grid, _ model.Seal, o *grid.Outcome) { other = o })
		if err == nil && g.Epoch() == seal.Epoch && digestOf(other) == saved {
			p.Grid, p.began = g, way
			return other
		}
	}
	p.resigned = true
	return outcome
}

func digestOf(outcome *grid.Outcome) model.Hash {
	if len(outcome.Records) == 0 {
		return model.Hash{}
	}
	return record.Digest(outcome.Records)
}

// savedDigest returns that of the latest epoch, which is zero if it had no records.
func (p *PastGrid) savedDigest(ctx context.Context) (saved model.Hash, known bool) {
	epoch := p.Epoch()
	if epoch > p.read {
		head, err := p.src.Head(ctx)
		if p.read = min(epoch+digestEpochs, head.Chained); err != nil || epoch > p.read {
			return saved, false
		}
		err = p.src.LaneDigests(ctx, model.ControlLane, epoch, p.read, func(digests []model.CellDigest) error {
			p.digests = append(p.digests, digests...)
			return nil
		})
		if err != nil {
			return saved, false
		}
	}
	if len(p.digests) > 0 && p.digests[0].Epoch == epoch {
		saved, p.digests = p.digests[0].Digest, p.digests[1:]
	}
	return saved, true
}

// loadings returns the ways in which the grid that wrote the latest epoch may have come to be.
func (p *PastGrid) loadings(ctx context.Context) (ways []loading) {
	last, err := p.lastDerived(ctx)
	if err != nil || last == 0 {
		return nil
	}
	// What a checkpoint leaves out of the free time is past by the next.
	for _, at := range []model.Epoch{last, last - 1} {
		g, err := p.load(ctx, at)
		if err != nil {
			break
		}
		for _, started := range slices.Backward(append(g.ElderStarts(), 0)) {
			ways = append(ways, loading{g.Epoch(), started})
		}
	}
	return ways
}

// lastDerived returns the latest checkpoint before this epoch that holds what this grid held then.
func (p *PastGrid) lastDerived(ctx context.Context) (model.Epoch, error) {
	last := p.began.checkpoint
	_, err := p.runAgain(ctx, p.began, p.Epoch(), func(g *grid.Grid, seal model.Seal, _ *grid.Outcome) {
		if !seal.Checkpoint || seal.Epoch == p.Epoch() || g.Rules().LoadsExactly() {
			return
		}
		if _, stored, err := p.src.Checkpoint(ctx, model.ControlLane, 0, seal.Epoch); err == nil && bytes.Equal(stored.GetState(), g.Save()) {
			last = seal.Epoch
		}
	})
	return last, err
}

func (p *PastGrid) load(ctx context.Context, at model.Epoch) (*grid.Grid, error) {
	_, checkpoint, err := p.src.Checkpoint(ctx, model.ControlLane, 0, at)
	if err != nil {
		return nil, err
	}
	return grid.Load(checkpoint.GetState())
}

func (p *PastGrid) runAgain(ctx context.Context, way loading, through model.Epoch, visit func(*grid.Grid, model.Seal, *grid.Outcome)) (*grid.Grid, error) {
	g, err := p.load(ctx, way.checkpoint)
	if err != nil {
		return nil, err
	}
	g.ForgetElders(way.forgotten)
	return g, p.src.Lane(ctx, model.ControlLane, g.Epoch()+1, through, true, feedGrid(g.Apply, func(seal model.Seal) error {
		visit(g, seal, g.Seal(seal))
		return nil
	}))
}

// loadingsIn returns, by epoch, how the grid that wrote it came to be, wherever that differs from the epoch before.
func loadingsIn(ctx context.Context, r *reader) (map[model.Epoch]loading, error) {
	checkpoint, err := r.checkpoint(ctx, model.ControlLane, 0)
	if err != nil {
		return nil, err
	}
	p, err := LoadPast(r.src, checkpoint.GetState())
	if err != nil || p.Rules().LoadsExactly() {
		return nil, err
	}
	found, errSettled := map[model.Epoch]loading{}, errors.New("no later epoch is in doubt")
	err = r.src.Lane(ctx, model.ControlLane, r.from+1, r.through, true, feedGrid(p.Apply, func(seal model.Seal) error {
		before := p.Grid
		if p.Seal(ctx, seal); p.Grid != before {
			found[seal.Epoch] = p.began
		} else if !p.inDoubt || p.resigned {
			return errSettled
		}
		return nil
	}))
	if errors.Is(err, errSettled) {
		err = nil
	}
	return found, err
}

// applyTo returns a grid as it would be if it had been loaded in this way just now.
func (l loading) applyTo(g *grid.Grid) (*grid.Grid, error) {
	g, err := grid.Load(g.Save())
	if err == nil {
		g.ForgetElders(l.forgotten)
	}
	return g, err
}

// feedGrid takes the control lane's inputs, with carried bytes.
func feedGrid(apply func(*model.Input), sealed func(model.Seal) error) func([]byte) error {
	return eachInput(func(in *model.Input, _ []byte) error {
		if in.Kind != model.KindSeal {
			apply(in)
			return checkCarried(in)
		}
		seal, err := in.Seal()
		if err != nil {
			return err
		}
		return sealed(seal)
	})
}

// Apply is that of the present grid, even as a method value.
func (p *PastGrid) Apply(in *model.Input) { p.Grid.Apply(in) }

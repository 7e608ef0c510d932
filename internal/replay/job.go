package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/contain"
)

// chunkDigests is about how many of a cell's saved digests are in memory at a time.
const chunkDigests = 2048

// JobSource is the part of a history.Source that Job reads. It asks for each
// cell's epochs in rising order, and for different cells at once. If it is
// a history.Seeker too, or the context has a check for room, Job may ask for the same digests again.
type JobSource interface {
	Head(ctx context.Context) (history.Head, error)
	Tape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func(inputs []byte) error) error
	CellDigests(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error
	Cached(ctx context.Context, digests []model.CellDigest) ([][]byte, error)
}

// Job runs one job again from its start, on the tapes of its cells, and compares
// every block with its saved digest. Of other jobs it reads only the start that
// brought its program. The report's hash is the head of the job's chain.
func Job(ctx context.Context, src JobSource, job *reprisev1.Job, options JobOptions) (*Report, error) {
	if job.GetId() == 0 || job.StartEpoch == 0 || job.Lanes == 0 || job.Lanes > model.MaxLanes || job.GetSpec().GetParts() > model.MaxParts {
		return nil, errors.New("the job's id, start epoch, lanes or parts are missing or out of range; pass the job as the cluster describes it")
	}
	report := &Report{From: model.Epoch(job.StartEpoch) - 1, Through: cmp.Or(options.Through, model.Epoch(job.EndEpoch)), Stretches: 1}
	if report.Through == 0 {
		head, err := src.Head(ctx)
		if err != nil {
			return nil, fmt.Errorf("find the end of the history: %w", err)
		}
		report.Through = head.Chained
	}
	report.Through = max(report.Through, report.From+1)

	programs := new(cell.Programs)
	parts := make([]*partReplay, max(job.GetSpec().GetParts(), 1))
	for i := range parts {
		var err error
		if parts[i], err = newPartReplay(model.CellOf(model.JobID(job.Id), i, int(job.Lanes)), nil, programs, options.Threads); err != nil {
			return nil, err
		}
		parts[i].onMatch = options.Block
	}
	end := report.Through
	if options.Late && job.EndEpoch != 0 {
		last, err := lastBlock(ctx, src, parts, end)
		// What follows the end may have expired or been lost, which must not keep the job itself from being replayed.
		// But an outage passes, and the replay would only wait for it again.
		if errors.Is(err, history.ErrArchiveDown) {
			return nil, err
		}
		report.Through, report.late = last, last-end
	}
	if options.Watch != nil {
		for _, p := range parts {
			p.attach(options.Watch(p.cell))
		}
	}
	progress := func(verified uint64) {
		if options.Progress != nil {
			options.Progress(min(verified, uint64(end-report.From)), uint64(end-report.From))
		}
	}
	var err error
	cuts := jobCuts(ctx, src, parts, report, options)
	if all := len(parts) * (len(cuts) + 1); len(cuts) > 0 && partsThatFit(ctx, job, all) < all {
		cuts = nil
	}
	if atOnce := partsThatFit(ctx, job, len(parts)); atOnce < len(parts) || len(cuts) > 0 {
		err = replayApart(ctx, src, parts, cuts, atOnce, report, progress)
	} else {
		err = replayTogether(ctx, src, parts, report, progress)
		report.LogicalTime = time.Duration(parts[0].times.last - parts[0].times.first)
	}
	if err != nil {
		return nil, err
	}
	report.Through, report.EpochsVerified, report.late = end, min(report.EpochsVerified, uint64(end-report.From)), 0
	return report, nil
}

// lastBlock returns the latest epoch in which an ended job has logged anything, or else its end.
func lastBlock(ctx context.Context, src JobSource, parts []*partReplay, end model.Epoch) (model.Epoch, error) {
	head, err := src.Head(ctx)
	if err != nil || head.Horizon > end || head.Chained <= end {
		return end, err
	}
	last := end
	for _, p := range parts {
		if err := src.CellDigests(ctx, p.cell, end+1, head.Chained, func(digests []model.CellDigest) error {
			if len(digests) > 0 {
				last = max(last, digests[len(digests)-1].Epoch)
			}
			return nil
		}); err != nil {
			return end, err
		}
	}
	return last, nil
}

// replayTogether takes parts through all the epochs of a report side by side, and fills it in.
func replayTogether(ctx context.Context, src JobSource, parts []*partReplay, report *Report, progress func(verified uint64)) error {
	for from := report.From + 1; from <= report.Through && report.Divergence == nil; from = report.From + model.Epoch(report.EpochsVerified) + 1 {
		if err := replayParts(ctx, src, parts, from, report); err != nil {
			return err
		}
		progress(report.EpochsVerified)
	}
	return nil
}

// span is the times of the first and the last marker.
type span struct{ first, last model.Time }

func (s *span) note(in *model.Input) {
	if in.Kind != model.KindMarker {
		return
	}
	if seal, err := in.Seal(); err == nil {
		s.first, s.last = cmp.Or(s.first, seal.Time), seal.Time
	}
}

// replayParts takes every part through the next epochs, and adds them to the report.
func replayParts(ctx context.Context, src JobSource, parts []*partReplay, from model.Epoch, report *Report) error {
	each := func(do func(ctx context.Context, i int, p *partReplay) error) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(runtime.GOMAXPROCS(0))
		for i, p := range parts {
			group.Go(func() error {
				if err := contain.Run(func() error { return do(ctx, i, p) }); err != nil {
					return fmt.Errorf("replay %v from epoch %d: %w", p.cell, from, err)
				}
				return nil
			})
		}
		return group.Wait()
	}
	ends := make([]model.Epoch, len(parts))
	err := each(func(ctx context.Context, i int, p *partReplay) (err error) {
		ends[i], err = p.readDigests(ctx, src, from, report.Through)
		return err
	})
	if err != nil {
		return err
	}
	through := slices.Min(ends)
	if err := each(func(ctx context.Context, _ int, p *partReplay) error { return p.replay(ctx, src, from, through) }); err != nil {
		return err
	}

	var first *mismatch
	var digests []model.CellDigest
	for _, p := range parts {
		digests = append(digests, p.saved[:p.matched]...)
		if p.mismatch != nil && (first == nil || model.CompareDigests(p.mismatch.at(), first.at()) < 0) {
			first = p.mismatch
		}
	}
	if first != nil {
		through = first.at().Epoch - 1
		report.Divergence = first.explain(ctx, src)
	}
	slices.SortFunc(digests, model.CompareDigests)
	for _, d := range digests {
		if d.Epoch <= min(through, report.Through-report.late) {
			report.Hash = model.JobHash(report.Hash, d)
		}
	}
	report.EpochsVerified = uint64(through - report.From)
	return nil
}

// partReplay is one cell of the job, and how it compares so far.
type partReplay struct {
	cell model.CellID
	// player is nil once the part has been replayed by itself.
	player *player
	// onMatch may be nil.
	onMatch func(model.CellDigest, []byte)
	// saved are the digests of the present epochs, of which the first have been matched.
	saved    []model.CellDigest
	matched  int
	mismatch *mismatch
	times    span
}

// errMismatch stops a tape at the first difference.
var errMismatch = errors.New("the replay differs")

func newPartReplay(id model.CellID, state []byte, programs *cell.Programs, threads *Threads) (p *partReplay, err error) {
	p = &partReplay{cell: id}
	p.player, err = newPlayer(state, programs, only(id), p.compare)
	p.player.threads, p.player.listener = threads, p.times.note
	return p, err
}

func only(id model.CellID) func(model.CellID) bool {
	return func(other model.CellID) bool { return other == id }
}

// errEnough stops the reading of digests.
var errEnough = errors.New("enough digests have been read")

// readDigests reads those of the next epochs, up to last, and returns the epoch through which it has all.
func (p *partReplay) readDigests(ctx context.Context, src JobSource, from, last model.Epoch) (model.Epoch, error) {
	if _, seeks := src.(history.Seeker); !seeks {
		last = min(last, from+chunkDigests-1)
	}
	p.saved, p.matched = p.saved[:0], 0
	err := src.CellDigests(ctx, p.cell, from, last, func(digests []model.CellDigest) error {
		if p.saved = append(p.saved, digests...); len(p.saved) > chunkDigests {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return p.saved[len(p.saved)-1].Epoch, nil
	}
	return last, err
}

// replay runs some epochs whose digests have been read.
func (p *partReplay) replay(ctx context.Context, src JobSource, from, through model.Epoch) error {
	p.saved = p.saved[:model.DigestsThrough(p.saved, through)]
	if p.player == nil {
		p.matched = len(p.saved)
		return nil
	}
	err := p.player.play(ctx, src, p.cell, from, through)
	switch {
	case p.mismatch != nil:
		return nil
	case err != nil:
		return err
	case p.player.epoch != through:
		return fmt.Errorf("its tape ends at epoch %d, before epoch %d", p.player.epoch, through)
	case p.matched < len(p.saved):
		p.mismatch = &mismatch{saved: &p.saved[p.matched]}
	}
	return nil
}

func (p *partReplay) compare(b block) error {
	rest := p.saved[p.matched:]
	if len(rest) > 0 && rest[0] == b.digest {
		if p.matched++; p.onMatch != nil {
			p.onMatch(b.digest, b.records)
		}
		return nil
	}
	p.mismatch = firstMismatch(rest[:min(len(rest), 1)], []block{{b.digest, slices.Clone(b.records)}}, true)
	return errMismatch
}

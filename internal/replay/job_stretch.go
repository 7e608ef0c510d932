package replay

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/contain"
)

const (
	// A part with fewer blocks than busyDigests is replayed sooner than a checkpoint is read.
	busyDigests = 512
	// listPatience keeps an archive that does not answer from holding up a replay that can do without it.
	listPatience = time.Second
)

// jobCuts returns the checkpoints at which a job's parts are cut into stretches, so that its replay can use all the threads.
// They only save time, so after any error there are none.
func jobCuts(ctx context.Context, src JobSource, parts []*partReplay, report *Report, options JobOptions) []model.Epoch {
	whole, hasCheckpoints := src.(history.Source)
	if !hasCheckpoints || options.Threads == nil || options.Block != nil || options.Watch != nil ||
		options.Threads.count < 2*len(parts) || report.Through-report.From < busyDigests {
		return nil
	}
	if _, err := parts[0].readDigests(ctx, src, report.From+1, report.Through); err != nil || len(parts[0].saved) < busyDigests {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	checkpoints, _ := checkpointsBetween(ctx, whole, report.From+1, report.Through)
	return evenCuts(checkpoints, report.From, report.Through, options.Threads.count/len(parts))
}

// partStretch is one part's replay of the epochs between two cuts.
type partStretch struct {
	*partReplay
	report Report
	// opening is the state that it loaded, and closing the one that it derived, or nil.
	opening, closing cellPrints
	err              error
	done             chan struct{}
}

// replayStretches replays a part between some epochs, side by side. A stretch counts only if it began in the state that the one
// before it derived. Otherwise that one goes on to the end, so the verdict is always that of one unbroken replay.
func (p *partReplay) replayStretches(ctx context.Context, src JobSource, bounds []model.Epoch, progress func(more uint64)) (Report, error) {
	var running sync.WaitGroup
	defer running.Wait()
	later, abandon := context.WithCancel(ctx)
	defer abandon()
	stretches := make([]*partStretch, len(bounds)-1)
	for i := range stretches {
		s := &partStretch{partReplay: p, report: Report{From: bounds[i], Through: bounds[i+1]}, done: make(chan struct{})}
		stretches[i] = s
		running.Go(func() {
			defer close(s.done)
			s.err = contain.Run(func() error {
				if i > 0 {
					s.err = s.load(later, src.(history.Source), p.player.threads)
				}
				if s.err == nil {
					s.run(later, src, i < len(bounds)-2, progress)
				}
				return s.err
			})
		})
	}
	joined := 0
	for <-stretches[0].done; joined < len(stretches)-1 && stretches[joined].sound(); joined++ {
		s, next := stretches[joined], stretches[joined+1]
		if <-next.done; next.err != nil || s.closing == nil || !maps.Equal(s.closing, next.opening) {
			abandon()
			running.Wait()
			clear(stretches[joined+1:]) // they may have taken the room
			s.report = Report{From: s.report.Through, Through: slices.Max(bounds)}
			s.run(ctx, src, false, progress)
			break
		}
	}
	last := stretches[joined]
	return Report{
		EpochsVerified: uint64(last.report.From-bounds[0]) + last.report.EpochsVerified, Divergence: last.report.Divergence,
		Stretches: joined + 1, LogicalTime: time.Duration(last.times.last - p.times.first),
	}, last.err
}

func (s *partStretch) sound() bool { return s.err == nil && s.report.Divergence == nil }

var errNoCut = errors.New("the checkpoint is lost")

// load gives the stretch a part of its own, from the checkpoint at its start.
func (s *partStretch) load(ctx context.Context, src history.Source, threads *Threads) error {
	id, from := s.cell, s.report.From
	at, state, err := stateBefore(ctx, src, id.Lane(), id.Shard(), []model.CellID{id}, only(id), from+1)
	if err != nil || at != from {
		return errors.Join(errNoCut, err)
	}
	if s.partReplay, err = newPartReplay(id, state, new(cell.Programs), threads); err != nil {
		return err
	}
	s.opening = cellPrints{}
	return s.opening.add(state)
}

func (s *partStretch) run(ctx context.Context, src JobSource, saves bool, progress func(more uint64)) {
	if saves {
		s.player.saveAt(s.report.Through, func(state []byte) {
			if prints := (cellPrints{}); prints.add(state) == nil {
				s.closing = prints
			}
		})
	}
	var counted uint64
	s.err = replayTogether(ctx, src, []*partReplay{s.partReplay}, &s.report, func(verified uint64) {
		progress(verified - counted)
		counted = verified
	})
}

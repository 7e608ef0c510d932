package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/contain"
)

const (
	// workersPerStretch is about how many cores one stretch is sure to keep busy. It
	// goes no faster than its heaviest cell.
	workersPerStretch = 4
	// maxStretches bounds memory, as each stretch holds the state of the whole grid.
	maxStretches = 8
)

// stretch is the epochs after one checkpoint, through the next cut, and what came of replaying them.
type stretch struct {
	from, through model.Epoch
	// opening and closing are nil at an end that is not a cut.
	opening, closing *seam
	progress         func(verified model.Epoch)
	// aheadBytes is its share of the memory for unverified epochs.
	aheadBytes int
	done       chan struct{}

	err                 error
	verified            model.Epoch
	hash                model.Hash
	divergence          *reprisev1.Divergence
	firstTime, lastTime model.Time
	direct              uint64
	misled              bool
}

// chooseCuts returns the checkpoints that cut a replay into the most even stretches.
func chooseCuts(ctx context.Context, whole *reader, options Options) ([]model.Epoch, error) {
	wanted := min((options.Workers+workersPerStretch-1)/workersPerStretch, maxStretches)
	elsewhere := len(options.Command) > 0 || len(options.Machines) > 0
	if options.Origin != nil {
		wanted, elsewhere = min(len(options.Machines), maxStretches), false
	}
	// What a stretch derives is not known to be right until it is joined, so Carried must not see it.
	if wanted < 2 || elsewhere || options.Carried != nil {
		return nil, nil
	}
	checkpoints, err := checkpointsBetween(ctx, whole.src, whole.from, whole.through)
	if err != nil {
		return nil, fmt.Errorf("list the checkpoints: %w", err)
	}
	if options.Origin != nil {
		// A stretch takes a whole machine, so none may be much shorter than a machine's share.
		least, previous := (whole.through-whole.from)/model.Epoch(3*len(options.Machines)), whole.from
		checkpoints = slices.DeleteFunc(checkpoints, func(e model.Epoch) bool {
			if e-previous < least || whole.through-e < least {
				return true
			}
			previous = e
			return false
		})
	}
	return evenCuts(checkpoints, whole.from, whole.through, wanted), nil
}

func checkpointsBetween(ctx context.Context, src history.Source, after, before model.Epoch) ([]model.Epoch, error) {
	checkpoints, err := src.Checkpoints(ctx)
	return slices.DeleteFunc(slices.Clone(checkpoints), func(e model.Epoch) bool { return e <= after || e >= before }), err
}

// evenCuts chooses the checkpoints that come nearest to making that many equal stretches.
func evenCuts(checkpoints []model.Epoch, from, through model.Epoch, wanted int) []model.Epoch {
	if len(checkpoints) < wanted {
		return checkpoints
	}
	var cuts []model.Epoch
	for i := 1; i < wanted; i++ {
		even := from + (through-from)*model.Epoch(i)/model.Epoch(wanted)
		distance := func(e model.Epoch) model.Epoch { return max(e, even) - min(e, even) }
		cuts = append(cuts, slices.MinFunc(checkpoints, func(a, b model.Epoch) int { return cmp.Compare(distance(a), distance(b)) }))
	}
	return slices.Compact(cuts)
}

// relay replays stretches side by side. A stretch counts only once its checkpoint
// is proved to be what the stretch before it derived, so the verdict is that of one
// unbroken replay.
type relay struct {
	whole   *reader
	options Options
	threads *pool

	mutex sync.Mutex
	// reached holds the last verified epoch of each stretch, by its start. told never goes back.
	reached map[model.Epoch]model.Epoch
	told    uint64
}

func newRelay(whole *reader, options Options, threads *pool) *relay {
	return &relay{whole: whole, options: options, threads: threads, reached: map[model.Epoch]model.Epoch{}}
}

func (r *relay) run(ctx context.Context, cuts []model.Epoch) (*Report, error) {
	joined, broken := r.sideBySide(ctx, slices.Concat([]model.Epoch{r.whole.from}, cuts, []model.Epoch{r.whole.through}))
	if broken {
		// The next checkpoint is unusable, which says nothing about the journal. So go past it without a stop.
		last := len(joined) - 1
		rest, _ := r.sideBySide(ctx, []model.Epoch{joined[last].from, r.whole.through})
		joined[last] = rest[0]
	}
	last := joined[len(joined)-1]
	if last.err != nil {
		return nil, last.err
	}
	report := &Report{
		From: r.whole.from, Through: r.whole.through, EpochsVerified: uint64(last.verified - r.whole.from),
		LogicalTime: time.Duration(last.lastTime - joined[0].firstTime),
		Hash:        last.hash, Stretches: len(joined), Divergence: last.divergence,
	}
	for _, s := range joined {
		report.DirectBytes, report.Misled = report.DirectBytes+s.direct, report.Misled || s.misled
	}
	return report, nil
}

// sideBySide replays the stretches between some epochs. It returns those that count,
// up to the first with a divergence or an error, or else up to a cut that is broken.
func (r *relay) sideBySide(ctx context.Context, bounds []model.Epoch) (joined []*stretch, broken bool) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for from := range r.reached {
		if from >= bounds[0] {
			delete(r.reached, from)
		}
	}
	stretches := make([]*stretch, len(bounds)-1)
	for i := range stretches {
		s := &stretch{from: bounds[i], through: bounds[i+1], done: make(chan struct{})}
		s.aheadBytes = min(r.options.Workers*aheadBytesPerWorker, maxAheadBytes) / len(stretches)
		s.progress = func(verified model.Epoch) { r.tell(s.from, verified) }
		stretches[i] = s
		options := r.options
		options.Machines = machinesFor(options.Machines, bounds, i)
		replay := func() {
			defer close(s.done)
			for reader := r.whole.span(s.from, s.through); ; reader = reader.span(s.from, s.through) {
				if i < len(stretches)-1 {
					s.closing = newSeam()
				}
				if i > 0 {
					s.opening = newSeam()
				}
				if s.err = contain.Run(func() error { return replayStretch(ctx, reader, options, r.threads, s) }); !errors.Is(s.err, errMisled) || reader.patient {
					return
				}
				s.misled, reader.patient = true, true
			}
		}
		if len(stretches) == 1 {
			replay()
		} else {
			running.Go(replay)
		}
	}
	for i, s := range stretches {
		<-s.done
		if i > 0 && (s.err != nil || !join(stretches[i-1], s)) {
			return stretches[:i], true
		}
		if s.err != nil || s.divergence != nil {
			return stretches[:i+1], false
		}
	}
	return stretches, false
}

// machinesFor deals machines to the stretches between some epochs by their lengths, at least one to each.
func machinesFor(machines []Machine, bounds []model.Epoch, stretch int) []Machine {
	if len(machines) == 0 {
		return nil
	}
	counts := slices.Repeat([]int{1}, len(bounds)-1)
	each := func(i int) float64 { return float64(bounds[i+1]-bounds[i]) / float64(counts[i]) }
	for range len(machines) - len(counts) {
		slowest := 0
		for i := range counts {
			if each(i) > each(slowest) {
				slowest = i
			}
		}
		counts[slowest]++
	}
	for _, count := range counts[:stretch] {
		machines = machines[count:]
	}
	return machines[:counts[stretch]]
}

func (r *relay) tell(from, verified model.Epoch) {
	if r.options.Progress == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reached[from] = verified
	var sum uint64
	for from, verified := range r.reached {
		sum += uint64(verified - from)
	}
	r.told = max(r.told, sum)
	r.options.Progress(r.told, uint64(r.whole.through-r.whole.from))
}

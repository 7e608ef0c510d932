package gateway

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

const (
	// A search of up to shortSearch epochs fails only if its node is in trouble, so another is worth trying.
	shortSearch = 10_000
	// A long search keeps its progress after each recallStep epochs.
	recallStep      = 1 << 16
	parallelRecalls = 16
	// A search to the present stays good for recallLife. A lane remembers what has come since for many times as long.
	recallLife = time.Minute
)

// A streamName is one session's messages to one cell.
type streamName struct {
	source uint64
	cell   model.CellID
}

// recalled is what the journal has shown of a stream. The saved past never changes, so it stays true.
type recalled struct {
	// The epochs after one and through another have been read.
	after, through model.Epoch
	// last is the highest number found, or 0, and lies no later than lastBy.
	last   uint64
	lastBy model.Epoch
	// presentAt is when a search last came to the present.
	presentAt time.Time
}

// recalls lets a retry go on where the last attempt had to stop.
type recalls = lru.Cache[streamName, recalled]

func newRecalls() *recalls {
	r, _ := lru.New[streamName, recalled](2 * maxMessages) // The size is positive.
	return r
}

// doubted is the search for one stream of a request.
type doubted struct {
	streamName
	// highest is the number of its last message.
	highest uint64
	// It is sought from one epoch through another. If that is past least, it is the present, and a recent search through least will do.
	from, least, through model.Epoch
	// before, unless 0, is a time after which the lane remembers all.
	before model.Time
	// needed says that the request cannot go on without it.
	needed bool

	// These are its outcome.
	read            recalled
	searchedThrough model.Epoch
	err             error
}

// streamsOf returns those of some messages that go to the wanted cells.
func (g *Gateway) streamsOf(messages []byte, wanted func(model.CellID) bool) (streams []*doubted) {
	byCell := map[model.CellID]*doubted{}
	for in := range model.Inputs(messages) {
		if s, met := byCell[in.Cell]; s != nil {
			s.from, s.highest = min(s.from, in.Epoch), max(s.highest, in.Seq)
		} else if byCell[in.Cell] = nil; !met && wanted(in.Cell) {
			s = &doubted{streamName: streamName{in.Source, in.Cell}, from: in.Epoch, highest: in.Seq}
			byCell[in.Cell], streams = s, append(streams, s)
		}
	}
	for _, s := range streams {
		if job := g.known.peek(uint64(s.cell.Job())); job != nil { // Earlier epochs may have expired.
			s.from = max(s.from, job.start)
		}
		s.from = max(s.from, 1)
	}
	return streams
}

// recall searches side by side. It fails if a needed stream is left in doubt, with an error for the caller.
func (g *Gateway) recall(ctx context.Context, giveUp time.Time, streams []*doubted) error {
	ctx, cancel := context.WithDeadline(ctx, giveUp)
	defer cancel()
	var searches errgroup.Group
	searches.SetLimit(parallelRecalls)
	for _, s := range streams {
		searches.Go(func() error {
			if s.err = g.search(ctx, s); s.err == nil || !s.needed {
				return nil
			} else if s.from+shortSearch > s.through || ctx.Err() != nil && len(streams) > 1 {
				return refuse(connect.CodeUnavailable, "the history of job %d does not say yet whether it has this message already; repeat the request: %v", s.cell.Job(), s.err)
			}
			return &producer.ForgottenError{Cell: s.cell, Through: s.through, Before: s.before}
		})
	}
	return searches.Wait()
}

var errPastDoubt = errors.New("the lane remembers all that is later")

// search reads what no earlier one has, and stops once it has found all of the stream's messages.
func (g *Gateway) search(ctx context.Context, s *doubted) error {
	r, began := &s.read, time.Now()
	if *r, _ = g.recalls.Get(s.streamName); s.from <= r.after || s.from > r.through+1 {
		r.after, r.through, r.presentAt = s.from-1, s.from-1, time.Time{}
	}
	if s.searchedThrough = s.through; s.from > s.through {
		return nil
	} else if r.through >= s.least && time.Since(r.presentAt) < recallLife {
		s.searchedThrough = r.through
		return nil
	}
	defer func() { g.recalls.Add(s.streamName, *r) }()
	for r.last < s.highest && r.through < s.through {
		step := min(s.through, r.through+recallStep)
		if err := ctx.Err(); err != nil {
			return err
		} else if err := g.history.SparseTape(ctx, s.cell, r.through+1, step, func(inputs []byte) error { return s.take(inputs, step) }); errors.Is(err, errPastDoubt) {
			return nil
		} else if err != nil {
			return err
		}
		r.through = step
	}
	if r.through == s.through && s.through > s.least {
		r.presentAt = began
	}
	return nil
}

func (s *doubted) take(inputs []byte, by model.Epoch) error {
	for in := range model.Inputs(inputs) {
		if in.Kind == model.KindClient && in.Source == s.source && in.Seq > s.read.last {
			s.read.last, s.read.lastBy = in.Seq, by
		} else if in.Kind == model.KindMarker && s.before != 0 {
			if marker, err := in.Seal(); err == nil && marker.Time > s.before {
				return errPastDoubt
			}
		}
	}
	return nil
}

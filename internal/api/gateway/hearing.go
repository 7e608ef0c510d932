package gateway

import (
	"context"
	"errors"
	"sort"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Any program may reply to any address. A session hears the jobs that it has written to or named, and each service
// that a job which it hears had called by the epoch of the reply. This file alone decides that, for pushes and logs alike.
//
// The proof is in the replying job's journaled inputs: a message of the session, or the stamp of a call. The search
// goes back from the reply and outward to the callers, so it is short unless the job has no right to be heard.

const (
	// Inputs are searched for so many epochs before a reply, and then so many times as far, up to a step of longestLookBack.
	firstLookBack, lookBackGrowth, longestLookBack = 8, 8, 1 << 15
	// parallelTapes are read at once for one request.
	parallelTapes = 16
	// probeWait is how long a lane has to say that it knows a session, which spares the search.
	probeWait = time.Second
)

// heardJobs remembers what searches have shown, by session and job.
type heardJobs struct {
	mu sync.Mutex
	// from has an epoch from which the job is heard. That never ends.
	from *simplelru.LRU[uplink.Question, model.Epoch]
	// unheard keeps the searches that have found nothing yet, so that the next goes on from there.
	unheard *simplelru.LRU[uplink.Question, *search]
}

func newHeardJobs() *heardJobs {
	from, _ := simplelru.NewLRU[uplink.Question, model.Epoch](1<<16, nil) // The sizes are positive.
	unheard, _ := simplelru.NewLRU[uplink.Question, *search](256, nil)
	return &heardJobs{from: from, unheard: unheard}
}

func (h *heardJobs) note(session, job uint64, from model.Epoch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	pair := uplink.Question{Job: job, Address: session}
	if earlier, known := h.from.Get(pair); !known || from < earlier {
		h.from.Add(pair, from)
	}
}

func (h *heardJobs) has(session, job uint64, epoch model.Epoch) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	from, known := h.from.Get(uplink.Question{Job: job, Address: session})
	return known && from <= epoch
}

// resume takes a search, for its caller alone.
func (h *heardJobs) resume(session, job uint64) *search {
	h.mu.Lock()
	defer h.mu.Unlock()
	pair := uplink.Question{Job: job, Address: session}
	if s, begun := h.unheard.Get(pair); begun {
		h.unheard.Remove(pair)
		return s
	}
	return &search{session: session, job: job, trails: map[uint64]*trail{}}
}

func (h *heardJobs) suspend(s *search) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unheard.Add(uplink.Question{Job: s.job, Address: s.session}, s)
}

// hearing decides whom the sessions of one request hear. It is safe for concurrent use.
type hearing struct {
	g     *Gateway
	named map[uint64]bool
	// written has the jobs that the sessions claim to have written to. That is looked into even if they have been unshared since.
	written map[uint64]bool
	// linked, if set, has the only jobs that can be heard, each with the epoch before which none of the others can have called it.
	linked map[uint64]model.Epoch
	tapes  *semaphore.Weighted
}

func (g *Gateway) newHearing(named []uint64) *hearing {
	h := &hearing{g: g, named: map[uint64]bool{}, tapes: semaphore.NewWeighted(parallelTapes)}
	for _, job := range named {
		h.named[job] = true
	}
	return h
}

// knows reports, without waiting, whether a session is already known to hear a job in an epoch.
func (h *hearing) knows(session, job uint64, epoch model.Epoch) bool {
	return h.named[job] || h.g.heard.has(session, job, epoch)
}

// horizon returns the first epoch in which a job's inputs can show that it is heard.
func (h *hearing) horizon(t *trail) model.Epoch { return max(t.job.start, h.linked[t.id], 1) }

func (h *hearing) mayHear(job uint64) bool {
	_, linked := h.linked[job]
	return linked || h.linked == nil
}

// sift returns those of one job's replies that a session hears, in their order.
func (h *hearing) sift(ctx context.Context, session uint64, replies []*reprisev1.Reply) (heard []*reprisev1.Reply, err error) {
	first, last := replies[0].Epoch, replies[0].Epoch
	for _, reply := range replies {
		first, last = min(first, reply.Epoch), max(last, reply.Epoch)
	}
	s := h.g.heard.resume(session, replies[0].Job)
	s.hearing = h
	hears := func(later int) (yes bool) {
		if err == nil {
			yes, err = s.hears(ctx, model.Epoch(first)+model.Epoch(later))
		}
		return yes
	}
	if hears(0) {
		return replies, nil
	} else if !hears(int(last - first)) {
		h.g.heard.suspend(s)
		return nil, err
	}
	called := first + uint64(sort.Search(int(last-first), hears))
	for _, reply := range replies {
		if reply.Epoch >= called {
			heard = append(heard, reply)
		}
	}
	return heard, err
}

// search looks for a way from a session to a job.
type search struct {
	hearing      *hearing
	session, job uint64
	trails       map[uint64]*trail
}

// trail is what a job's inputs have shown.
type trail struct {
	id  uint64
	job *outline
	// visible says that the caller may see the job.
	visible bool
	// The epochs after one and through another have been read.
	after, through model.Epoch

	mu sync.Mutex
	// callers has the earliest of those in which each other job called this one. Those of unsorted may only have answered it.
	callers  map[uint64]model.Epoch
	unsorted []uint64
}

// errHeard ends a search that has found a way.
var errHeard = errors.New("the session hears the job")

func (s *search) hears(ctx context.Context, epoch model.Epoch) (bool, error) {
	for after, step, more := epoch, model.Epoch(firstLookBack), true; more; step = min(step*lookBackGrowth, longestLookBack) {
		after -= min(step, after)
		var err error
		if more, err = s.walk(ctx, after, epoch); errors.Is(err, errHeard) {
			s.hearing.g.heard.note(s.session, s.job, epoch)
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

// walk follows calls outward from the job, in the epochs after one and through another. It reports whether a job on the way is older than those.
func (s *search) walk(ctx context.Context, after, through model.Epoch) (more bool, _ error) {
	reached := map[uint64]bool{s.job: true}
	for jobs := []uint64{s.job}; len(jobs) > 0; {
		trails, err := s.meet(ctx, jobs, through)
		if err == nil {
			err = s.read(ctx, trails, after, through)
		}
		if err != nil {
			return false, err
		}
		jobs = nil
		for _, t := range trails {
			more = more || t.after >= s.hearing.horizon(t)
			for caller, called := range t.callers {
				if called <= through && !reached[caller] && s.hearing.mayHear(caller) {
					jobs, reached[caller] = append(jobs, caller), true
				}
			}
		}
	}
	return more, nil
}

// meet returns the trails of those jobs that the session could have written to or that could have been called. It tries the quick proofs first.
func (s *search) meet(ctx context.Context, jobs []uint64, epoch model.Epoch) (trails []*trail, _ error) {
	g := s.hearing.g
	var strangers []uint64
	for _, id := range jobs {
		if s.hearing.knows(s.session, id, epoch) {
			return nil, errHeard
		} else if s.trails[id] == nil {
			strangers = append(strangers, id)
		}
	}
	met, err := g.outlines(access.SeeingAll(ctx), strangers, func(error) bool { return false })
	if err != nil {
		return nil, err
	}
	patience, stop := context.WithTimeout(ctx, probeWait)
	defer stop()
	probes, patience := errgroup.WithContext(patience)
	probes.SetLimit(parallelLookups)
	for i, job := range met {
		id := strangers[i]
		right, err := g.rightTo(ctx, job)
		if err != nil {
			return nil, err
		}
		s.trails[id] = &trail{id: id, job: job, visible: right > noRight, after: epoch, through: epoch, callers: map[uint64]model.Epoch{}}
		// The replying job may have been unshared since, and its replies must not then pass for a stranger's.
		for part := 0; part < job.parts && (right > noRight || id == s.job || s.hearing.written[id]) && patience.Err() == nil; part++ {
			probes.Go(func() error {
				if g.probe(patience, s.session, model.CellOf(model.JobID(id), part, job.lanes)) == nil {
					return s.wroteTo(id)
				}
				return nil
			})
		}
	}
	for _, id := range jobs {
		if t := s.trails[id]; t.job.serves || t.visible || s.hearing.written[id] {
			trails = append(trails, t)
		}
	}
	return trails, probes.Wait()
}

func (s *search) wroteTo(job uint64) error {
	s.hearing.g.heard.note(s.session, job, 0)
	return errHeard
}

// probe offers a message that is numbered as its own predecessor. A lane never saves that, and acknowledges it only as a repeat.
// Any other answer proves nothing, since the lane may have forgotten the session, or have a new leader.
func (g *Gateway) probe(ctx context.Context, session uint64, cell model.CellID) error {
	probe := (&model.Input{Kind: model.KindClient, Cell: cell, Source: session, Seq: 1, Prev: 1, Epoch: 1}).Append(nil)
	_, err := g.uplink.Offer(ctx, map[model.LaneID][]byte{cell.Lane(): probe}).Wait(ctx)
	return err
}

// read extends trails to the epochs after one and through another.
func (s *search) read(ctx context.Context, trails []*trail, after, through model.Epoch) error {
	readers, reading := errgroup.WithContext(ctx)
	readers.SetLimit(parallelTapes / 4) // One long search must leave room for the others.
	back := func(t *trail) model.Epoch { return min(t.after, max(after, s.hearing.horizon(t)-1)) }
	for _, t := range trails {
		for part := range t.job.parts {
			readers.Go(func() error {
				if err := s.readPart(reading, t, part, t.through, through); err != nil {
					return err
				}
				return s.readPart(reading, t, part, back(t), t.after)
			})
		}
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	for _, t := range trails {
		if err := s.dropAnswerers(ctx, t); err != nil {
			return err
		}
		t.after, t.through = back(t), max(t.through, through)
	}
	return nil
}

// dropAnswerers keeps as callers the senders that link to the job, since a stamp does not tell a call from an answer.
func (s *search) dropAnswerers(ctx context.Context, t *trail) error {
	senders, err := s.hearing.g.outlines(access.SeeingAll(ctx), t.unsorted, func(error) bool { return false })
	if err != nil {
		return err
	}
	for i, id := range t.unsorted {
		if !senders[i].mayCall(id, t.id) {
			delete(t.callers, id)
		}
	}
	t.unsorted = nil
	return nil
}

func (s *search) readPart(ctx context.Context, t *trail, part int, after, through model.Epoch) error {
	epoch := max(after+1, t.job.start)
	if epoch > through {
		return nil
	} else if err := s.hearing.tapes.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.hearing.tapes.Release(1)
	err := s.hearing.g.history.SparseTape(ctx, model.CellOf(model.JobID(t.id), part, t.job.lanes), epoch, through, func(inputs []byte) error {
		if err := s.hearing.g.door.awaitRead(ctx, len(inputs)); err != nil {
			return err
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		for in := range model.Inputs(inputs) {
			switch sender := uint64(model.CellID(in.Source).Job()); {
			case in.Kind == model.KindMarker:
				marker, err := in.Seal()
				if err != nil {
					return err
				}
				epoch = marker.Epoch
			case in.Kind == model.KindClient && in.Source == s.session:
				return s.wroteTo(t.id)
			case in.Kind == model.KindCrossing && t.job.serves && sender != t.id && sender != 0:
				earliest, known := t.callers[sender]
				if !known {
					t.unsorted = append(t.unsorted, sender)
				}
				if !known || epoch < earliest {
					t.callers[sender] = epoch
				}
			}
		}
		return nil
	})
	if errors.Is(err, history.ErrExpired) {
		return nil // It proves nothing, and another caller may.
	}
	return err
}

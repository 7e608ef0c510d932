package packs

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// What the node's history asks of a store, and brings it.
type (
	// AskLack is answered with a Lack. Archived says that there is an archive, which may have what no peer has.
	AskLack struct{ Archived bool }
	// Lack is what a store has yet to get of the checkpoints that its lane names.
	Lack struct {
		// Awaited counts the packs that may still come.
		Awaited int
		// Unsupplied are some of them that the peers have failed to send, newest first.
		Unsupplied []*journalpb.Pack
	}
	// Supply is a pack from the archive, or word that the archive lacks it too. It is answered with an empty Supply.
	Supply struct {
		Pack *journalpb.Pack
		Data []byte
	}
)

const (
	// A store is filled once its replica has been current, and no pack overdue, for filledTicks. That is longer than
	// inTransit, so it then has all that it lacked when it became current.
	filledTicks = int(3 * time.Second / storeTickEvery)
	// A filled store has inTransit to fetch a new checkpoint's packs, which a majority held at its commit.
	inTransit = 2 * time.Second
	// mostUnsupplied bounds a Lack.
	mostUnsupplied = 64
)

func (s *Store) lack(archived bool) Lack { return s.lackOf(archived, s.fullTicks < filledTicks) }

// lackOf counts the packs that are overdue, and if asked, those in transit too.
func (s *Store) lackOf(archived, all bool) (lack Lack) {
	alone := len(s.peers()) == 0
	for _, w := range slices.Backward(s.fetcher.queue) {
		inArchive := archived && !w.unarchived
		if w.gone || !w.committed || (alone || w.deniedRounds >= hopelessAfter) && !inArchive {
			continue
		}
		if all || w.isOverdue(s.env.Uptime()) {
			lack.Awaited++
		}
		if inArchive && (alone || w.rest > 0) && len(lack.Unsupplied) < mostUnsupplied {
			lack.Unsupplied = append(lack.Unsupplied, w.pack)
		}
	}
	return lack
}

func (s *Store) noteFilling() {
	if s.fullTicks >= filledTicks {
		return
	}
	if s.fullTicks++; !s.roles.Current || s.lackOf(false, false).Awaited > 0 {
		s.fullTicks = 0
	}
}

func (s *Store) supply(m Supply) {
	w := s.fetcher.wants[IDOf(m.Pack)]
	switch {
	case w == nil:
	case m.Data == nil:
		w.unarchived = true
	case s.fetcher.mayKeep(w):
		if err := s.add(w, m.Data); err != nil {
			s.env.Log().Warn("cannot keep a pack of a checkpoint from the archive", "lane", s.files.Lane, "error", err)
			return
		}
		s.fetcher.drop(func(other *want) bool { return other == w })
	}
}

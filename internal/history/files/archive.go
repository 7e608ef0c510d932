package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
)

const (
	// claimLag bounds how long after its time a claim can be acknowledged.
	claimLag = 3 * piecePatience
	// A job that needs its files is asked about again after awaitedFor.
	awaitedFor = time.Minute
	// sparePatience is for a node that has just been silent, and is not needed.
	sparePatience = 50 * time.Millisecond
)

// Secure archives the files that were claimed during a segment, which is archived next. So a restore has every file that its history says was saved.
// It needs the word of a majority of the holders, since fewer may all have missed a file. It returns the names of the claims.
func (s *Store) Secure(ctx context.Context, segment *historypb.Summary) (claims []string, _ error) {
	span := &historypb.ClaimSpan{Lane: segment.Lane, From: segment.Start.GetTime() - int64(claimLag), Through: segment.End.GetTime()}
	topology := s.config.Topology()
	nodes, holders := topology.GetNodes(), holdersIn(topology, segment.Lane) // One that has left the lane may not have handed over yet.
	lists, answers := s.askSpan(ctx, span, nodes, holders)
	named := map[string]bool{}
	var uploads []upload
	// Spans overlap by claimLag, so most files were looked for with the segment before.
	var before map[string]bool
	if last, known := s.secured.Load(segment.Lane); known && last.(securedSpan).end == segment.Start.GetTime() {
		before = last.(securedSpan).named
	}
	for _, list := range lists {
		for _, c := range list.GetClaims() {
			burst := s.bursts.of(idOf(c))
			for _, u := range uploadsOf(c) {
				if !named[u.key()] && !before[u.key()] && !burst.hasArchived(u) {
					uploads = append(uploads, u)
				}
				named[u.key()] = true
			}
		}
	}
	err := s.sideBySide(ctx, uploads, func(ctx context.Context, u upload) error {
		if s.config.Archive.HasClaim(ctx, u.key()) {
			return nil
		}
		// A lost file is reported, and must not make the log grow for ever.
		if err := s.archiveFile(ctx, u); connect.CodeOf(err) != connect.CodeDataLoss {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !speakForAll(answers, holders) {
		return nil, fmt.Errorf("only %d of lane %d's %d replicas %w", answers, segment.Lane, len(holders), archive.ErrFewHolders)
	}
	s.secured.Store(segment.Lane, securedSpan{span.Through, named})
	return slices.Sorted(maps.Keys(named)), nil
}

// securedSpan has the files of a segment that ends at some time.
type securedSpan struct {
	end   int64
	named map[string]bool
}

// speakForAll reports whether so many holders have every file between them. Half of an even number do, as each majority has one of them.
func speakForAll(answers int, holders []uint32) bool { return 2*answers >= len(holders) }

// askSpan returns the nodes' lists, and how many are from holders. It waits for a node that has just been silent only if it needs that one, or a backlog would take a second for each segment.
func (s *Store) askSpan(ctx context.Context, span *historypb.ClaimSpan, nodes []*journalpb.JournalNode, holders []uint32) ([]*historypb.FileClaims, int) {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	var (
		lists          = make([]*historypb.FileClaims, len(nodes))
		awaited, spare sync.WaitGroup
		answers        atomic.Int64
	)
	for i, node := range nodes {
		asking := &awaited
		if s.avoids(model.NodeID(node.Id)) {
			asking = &spare
		}
		asking.Go(func() {
			if lists[i], _ = ask(ctx, s, model.NodeID(node.Id), questionPatience, "Span", s.span, span); lists[i] != nil && slices.Contains(holders, node.Id) {
				answers.Add(1)
			}
		})
	}
	if awaited.Wait(); speakForAll(int(answers.Load()), holders) {
		defer time.AfterFunc(sparePatience, leave).Stop()
	}
	spare.Wait()
	return lists, int(answers.Load())
}

// archiveFile returns once it has read all of a file from the archive, and writes what it finds missing or damaged. It passes over one that has expired.
func (s *Store) archiveFile(ctx context.Context, u upload) error {
	ctx, kept, c, file := store.Steady(ctx), s.config.Archive, u.claim, u.file
	if err := kept.TakesFiles(ctx); err != nil {
		return err
	}
	generation, err := s.generationFor(ctx, u)
	if err != nil {
		return err
	}
	// A sweep may have deleted the file before this node has heard of its record.
	if generation > s.horizon.Load().GetNumber() {
		record, _ := kept.Horizon(ctx) // Without it the file is kept.
		s.Expire(record)
	}
	if s.hasExpired(c) {
		return nil
	}
	seen := map[piece]bool{} // A file of zeros takes no time to send, and must not hold up its lane's archive.
	for _, p := range fromOwnStart(u.burst, slices.Collect(piecesOf(file))) {
		if !seen[p] {
			if err := s.archivePiece(ctx, u, generation, p); err != nil {
				return err
			}
		}
		seen[p] = true
		s.noteStep(u.burst)
	}
	alone := &historypb.FileClaim{Job: c.Job, Submitted: c.Submitted, Owner: c.Owner, Lane: c.Lane, Time: c.Time, Generation: generation, Files: []*reprisev1.FileLayout{file}}
	return kept.WriteClaim(ctx, keyOf(c, file), alone)
}

func (s *Store) archivePiece(ctx context.Context, u upload, generation uint64, p piece) error {
	if err := s.reads.await(ctx, upkeep, p); err != nil {
		return err
	} else if p.size > smallPiece {
		if err := s.buffers.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.buffers.Release(1)
	}
	kept := s.config.Archive
	scratch, giveBack := borrow(p.size)
	defer giveBack()
	err := kept.ReadOwnPiece(ctx, generation, p.name[:], scratch, p.is)
	if !errors.Is(err, archive.ErrMissing) {
		return err
	}
	write := func(data []byte) error {
		return cmp.Or(s.writes.await(ctx, upkeep, p), kept.WritePiece(ctx, generation, p.name[:], data))
	}
	if err := s.usePiece(ctx, u.claim, u.file, p, write); err != nil {
		return err
	}
	return kept.ReadOwnPiece(ctx, generation, p.name[:], scratch, p.is)
}

// wait returns how long it is until the archive has had a claim's files for a period.
func (s *Store) wait(ctx context.Context, c *historypb.FileClaim, period time.Duration) (longest time.Duration, _ error) {
	for _, file := range c.Files {
		wait, err := s.config.Archive.ClaimWait(ctx, keyOf(c, file), period)
		if err != nil {
			return 0, err
		}
		longest = max(longest, wait)
	}
	return longest, nil
}

// isLeftToArchive reports whether a node that lacks a claim need not fetch it.
func (s *Store) isLeftToArchive(ctx context.Context, c *historypb.FileClaim) bool {
	keep := s.keepFor(c, s.keepLocal())
	if !s.isOld(c, keep) || s.isAwaited(ctx, c, keep) || slices.ContainsFunc(c.Files, func(file *reprisev1.FileLayout) bool { return !s.config.Archive.HasClaim(ctx, keyOf(c, file)) }) {
		return false
	}
	wait, err := s.wait(ctx, c, keep)
	return wait == 0 && err == nil
}

// isAwaited reports whether a claim stays for its job's sake. That gives way to a disk that is short, and to its owner's need of room.
func (s *Store) isAwaited(ctx context.Context, c *historypb.FileClaim, keep time.Duration) bool {
	return keep > 0 && s.config.Awaited != nil && s.shelf.used(c.Owner) <= s.shelf.quota/2 && s.config.Awaited(ctx, c.Job)
}

// keepLocal returns how long the node now keeps what is archived, which is the same as for the log's entries.
func (s *Store) keepLocal() time.Duration {
	if free, err := s.config.Disk.Free(); err == nil && free < archive.LowDiskBytes {
		return 0
	}
	return s.config.KeepLocal
}

func (s *Store) keepFor(c *historypb.FileClaim, usual time.Duration) time.Duration {
	if s.crowds(c.Owner) {
		return 0
	}
	return usual
}

func (s *Store) isOld(c *historypb.FileClaim, keep time.Duration) bool {
	return s.config.Archive != nil && (keep == 0 || c.Time < time.Now().Add(-keep).UnixNano())
}

// release drops the claims that are left to the archive. No node can know that its copy is not the last, so each reads the archive's.
func (s *Store) release(ctx context.Context) error {
	usual, awaited := s.keepLocal(), map[uint64]bool{}
	for _, c := range s.shelf.all() {
		keep := s.keepFor(c.FileClaim, usual)
		isLost := func(file *reprisev1.FileLayout) bool {
			_, lost := s.lost.Load(keyOf(c.FileClaim, file))
			return lost
		}
		if !s.isOld(c.FileClaim, keep) || s.awaitsReceipt(c) || keep > 0 && (time.Now().Before(c.keptUntil) || time.Now().Before(c.awaitedUntil)) || slices.ContainsFunc(c.Files, isLost) {
			continue
		}
		if awaited[c.Job] = awaited[c.Job] || s.isAwaited(ctx, c.FileClaim, keep); awaited[c.Job] {
			c.overstays.Store(true)
			c.awaitedUntil = time.Now().Add(min(keep, awaitedFor))
		} else if err := s.releaseClaim(ctx, c, keep); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) releaseClaim(ctx context.Context, c *claim, keep time.Duration) error {
	ctx = store.Steady(ctx)
	// The first look only saves reading the files twice.
	wait, _ := s.wait(ctx, c.FileClaim, keep)
	if waited := !c.keptUntil.IsZero(); wait == 0 || waited {
		err := s.sideBySide(ctx, uploadsOf(c.FileClaim), s.archiveFile)
		if err != nil {
			return err
		}
		if wait, err = s.wait(ctx, c.FileClaim, keep); err != nil {
			return err
		} else if wait == 0 || waited {
			s.shelf.changing.Lock()
			defer s.shelf.changing.Unlock()
			if err := s.shelf.departed.add(c); err != nil {
				return err
			}
			return s.shelf.drop(c, true)
		}
	}
	c.keptUntil = time.Now().Add(wait)
	return nil
}

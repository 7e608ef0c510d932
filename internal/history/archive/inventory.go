package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
)

// What an archive must hold follows from its extent and its horizon's record. The extent names segments, their receipts
// name claims, and claims name pieces. The record names extracts, and the jobs whose earlier claims stay.

// Lacks is what an archive has lost of its jobs.
type Lacks struct {
	// Files has the jobs that have lost some file, and Pasts the kept jobs that have lost some of their history before the horizon.
	Files []uint64 `json:"files,omitempty"`
	Pasts []uint64 `json:"pasts,omitempty"`
	// Objects names those claims and extracts. A restore that accepts their loss keeps the names, and they are not missed again.
	Objects []string `json:"-"`
}

// Err describes the lacks, or is nil if there are none.
func (l Lacks) Err() error {
	var lost []string
	for i, jobs := range [][]uint64{l.Files, l.Pasts} {
		if len(jobs) > 0 {
			text := fmt.Sprintf("%s of the jobs %v", []string{"files", "earlier history"}[i], jobs[:min(len(jobs), mostNamed)])
			if len(jobs) > mostNamed {
				text += fmt.Sprintf(" and %d more", len(jobs)-mostNamed)
			}
			lost = append(lost, text)
		}
	}
	if lost == nil {
		return nil
	}
	return fmt.Errorf("the archive %w: it lacks %s", errDamaged, strings.Join(lost, ", and "))
}

// stocktaking is one look at all that an archive must hold.
type stocktaking struct {
	archive *Archive
	record  *historypb.Horizon
	// seen has the claims that have been looked for.
	seen  sync.Map
	mu    sync.Mutex
	files map[uint64]bool
	lost  []string
}

// givenUp reports whether a restore has gone on without a claim or an extract. It comes after a search for that.
func (a *Archive) givenUp(name string) bool {
	origin, parent := a.descent()
	_, found := slices.BinarySearch(origin.GetLostObjects(), name)
	return found || parent != nil && parent.givenUp(name)
}

// Inventory looks for all that an extent needs. It fails if a segment is missing whose loss has not been accepted.
func (a *Archive) Inventory(ctx context.Context, extent []uint64) (lacks Lacks, _ error) {
	ctx = store.Steady(ctx)
	var gaps error
	for lane, count := range extent {
		lost, err := a.lostSegments(ctx, model.LaneID(lane), count, nil)
		switch {
		case len(lost) > 0 && gaps == nil:
			gaps = fmt.Errorf("the archive %w: %w", errDamaged, err)
		case len(lost) > 0:
			gaps = fmt.Errorf("%w; %w", gaps, err)
		case err != nil:
			return lacks, err
		}
	}
	if gaps != nil {
		return lacks, gaps
	}
	return a.jobsLack(ctx, extent)
}

func (a *Archive) jobsLack(ctx context.Context, extent []uint64) (lacks Lacks, _ error) {
	record, err := a.Horizon(ctx)
	if err != nil && !isGone(err) {
		return lacks, err
	}
	s := &stocktaking{archive: a, record: record, files: map[uint64]bool{}}
	if err := s.eachFile(ctx, extent); err != nil {
		return lacks, err
	}
	lacks, err = a.lostPasts(ctx, record)
	lacks.Files, lacks.Objects = slices.Sorted(maps.Keys(s.files)), append(lacks.Objects, s.lost...)
	slices.Sort(lacks.Objects)
	return lacks, err
}

// eachFile looks for the files that receipts name, for those of the kept jobs, and for those whose claims are there.
func (s *stocktaking) eachFile(ctx context.Context, extent []uint64) error {
	a := s.archive
	looking, ctx := errgroup.WithContext(ctx)
	looking.SetLimit(a.Width())
	for lane := model.LaneID(1); int(lane) < len(extent); lane++ {
		holes, err := a.Holes(ctx, lane)
		if err != nil {
			return cmp.Or(looking.Wait(), err)
		}
		for number := holes.Skip(0); number < extent[lane] && ctx.Err() == nil; number = holes.Skip(number + 1) {
			looking.Go(func() error { return s.lookForNamed(ctx, a, segmentID{lane, number}) })
		}
		// A lineage archives its parent's last segments again, from nodes that may never have had their files.
		for heir := a; heir != nil; _, heir = heir.descent() {
			origin, parent := heir.descent()
			for number := heir.inherited(lane); parent != nil && int(lane) < len(origin.Extent) && number < origin.Extent[lane]; number++ {
				looking.Go(func() error { return s.lookForNamed(ctx, parent, segmentID{lane, number}) })
			}
		}
	}
	for some := range slices.Chunk(s.record.GetFiles(), mostNamed) {
		looking.Go(func() error { return s.lookFor(ctx, some) })
	}
	for holder := a; holder != nil; _, holder = holder.descent() {
		jobs, err := holder.list(ctx, holder.key(jobFolderPrefix))
		if err != nil && !isGone(err) {
			return cmp.Or(looking.Wait(), err)
		}
		for _, job := range jobs {
			looking.Go(func() error { return s.lookInto(ctx, holder, "job-"+job+"/") })
		}
	}
	return looking.Wait()
}

// lookForNamed looks for the files that a receipt names.
func (s *stocktaking) lookForNamed(ctx context.Context, holder *Archive, id segmentID) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	receipt, _, err := holder.receipt(ctx, id)
	if err != nil && !IsLoss(err) && (holder == s.archive || !isGone(err)) { // Damage is left to its readers.
		return err
	}
	return s.lookFor(ctx, receipt.GetFiles())
}

// lookInto looks for the files whose claims are in a job's folder. The receipts of earlier releases name none.
func (s *stocktaking) lookInto(ctx context.Context, holder *Archive, folder string) error {
	names, err := holder.list(ctx, holder.key("files/"+folder))
	if errors.Is(err, syscall.ENOTDIR) {
		return nil // a stray file
	}
	var files []string
	for _, name := range names {
		if match := claimName.FindStringSubmatch(name); match != nil && match[1] == "" {
			files = append(files, folder+name)
		}
	}
	return cmp.Or(err, s.lookFor(ctx, files))
}

func (s *stocktaking) lookFor(ctx context.Context, files []string) error {
	for _, file := range files {
		named := new(historypb.FileClaim)
		_, stray := fmt.Sscanf(file, "job-%d-%d/", &named.Job, &named.Submitted)
		if _, seen := s.seen.LoadOrStore(file, true); seen || stray != nil || ClaimExpired(s.record, named) {
			continue
		}
		err := s.archive.inherit(func(from *Archive) error {
			claim, err := from.OwnClaim(ctx, file)
			for _, layout := range claim.Files {
				for _, piece := range slices.CompactFunc(layout.Pieces, bytes.Equal) {
					if err == nil {
						err = from.has(ctx, from.pieceKey(claim.Generation, piece))
					}
				}
			}
			return err
		})
		if err != nil && !errors.Is(err, ErrMissing) && !isGone(err) {
			return err
		} else if err != nil && !s.archive.givenUp(file) {
			s.mu.Lock()
			s.files[named.Job], s.lost = true, append(s.lost, file)
			s.mu.Unlock()
		}
	}
	return nil
}

// has returns an ErrMissing if the lineage lacks an object.
func (a *Archive) has(ctx context.Context, key string) error {
	return a.readOwn(ctx, func(ctx context.Context) error {
		_, err := a.store.ReadRange(ctx, key, 0, 1)
		return err
	})
}

// lostPasts returns the extracts that are missing with their twins, and the kept jobs that ran during them.
func (a *Archive) lostPasts(ctx context.Context, h *historypb.Horizon) (lacks Lacks, _ error) {
	jobs := map[uint64]bool{}
	for _, extract := range h.GetExtracts() {
		err := a.eitherExtract(extract.Name, func(from *Archive, key string) error { return from.has(ctx, key) })
		if err != nil && !errors.Is(err, ErrMissing) && !isGone(err) {
			return lacks, err
		} else if err == nil || a.givenUp(extract.Name) {
			continue
		}
		lacks.Objects = append(lacks.Objects, extract.Name)
		for _, job := range h.Jobs {
			if MayBeIn(job, extract) {
				jobs[job.Id] = true
			}
		}
	}
	lacks.Pasts = slices.Sorted(maps.Keys(jobs))
	return lacks, nil
}

// MayBeIn reports whether a kept job may have inputs in an extract.
func MayBeIn(job *historypb.KeptJob, extract *historypb.Extract) bool {
	return len(job.Cells) > 0 && job.StartEpoch <= extract.ThroughEpoch && (job.EndEpoch == 0 || max(job.EndEpoch, job.LateEpoch) >= extract.FromEpoch)
}

// checkPasts returns an error that names the kept jobs which have lost some history.
func (a *Archive) checkPasts(ctx context.Context) error {
	h, err := a.Horizon(ctx)
	if err != nil {
		return nil //nolint:nilerr // The search for segments reports that.
	}
	lacks, err := a.lostPasts(ctx, h)
	return cmp.Or(err, lacks.Err())
}

// KeptFiles returns the claims of a record's jobs that were named by the record before it, or by the receipts that it lets go.
func (a *Archive) KeptFiles(ctx context.Context, base, next *historypb.Horizon) ([]string, error) {
	var mu sync.Mutex
	files := map[string]bool{}
	keep := func(named []string) {
		mu.Lock()
		defer mu.Unlock()
		for _, file := range named {
			if job, _ := leadingNumber(strings.TrimPrefix(file, "job-")); KeptJob(next, job) != nil {
				files[file] = true
			}
		}
	}
	keep(base.GetFiles())
	var steps []func() error
	for lane, first := range next.Segments {
		holes, err := a.Holes(ctx, model.LaneID(lane))
		if err != nil {
			return nil, err
		}
		for number := holes.Skip(0); lane > 0 && number < first; number = holes.Skip(number + 1) {
			steps = append(steps, func() error {
				receipt, _, err := a.receipt(ctx, segmentID{model.LaneID(lane), number})
				if keep(receipt.GetFiles()); IsLoss(err) {
					return nil
				}
				return err
			})
		}
	}
	err := a.together(steps)
	return slices.Sorted(maps.Keys(files)), err
}

// checkRecord reads every byte of the extracts and the catalog that a record names.
func (a *Archive) checkRecord(ctx context.Context, h *historypb.Horizon) (damage error) {
	verify := func(from *Archive, key string, want []byte) error {
		ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
		defer cancel()
		return from.verify(ctx, &historypb.Receipt{Object: key, Sha256: want})
	}
	for _, extract := range h.GetExtracts() {
		err := a.eitherExtract(extract.Name, func(from *Archive, key string) error { return verify(from, key, extractSum(extract.Name)) })
		if !a.givenUp(extract.Name) {
			damage = errors.Join(damage, err)
		}
	}
	for _, run := range h.GetCatalog().GetRuns() {
		damage = errors.Join(damage, a.inherit(func(from *Archive) error { return verify(from, from.key(run.Name), run.Sha256) }))
	}
	return damage
}

package archive_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/horizon"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/test/tier"
)

// stepped is a store that asks before each change.
type stepped struct {
	store.Store
	step func() error
}

func (s stepped) do(change func() error) error {
	if err := s.step(); err != nil {
		return err
	}
	return change()
}

func (s stepped) Create(ctx context.Context, key string, data []byte) error {
	return s.do(func() error { return s.Store.Create(ctx, key, data) })
}

func (s stepped) Write(ctx context.Context, key string, fill func(io.Writer) error) error {
	return s.do(func() error { return s.Store.Write(ctx, key, fill) })
}

func (s stepped) Delete(ctx context.Context, key string) error {
	return s.do(func() error { return s.Store.Delete(context.WithoutCancel(ctx), key) })
}

// past is the history of a cluster that has stopped, with the answers that its catalog gave.
type past struct {
	folder      string
	checkpoints []model.Epoch
	// jobs has one that is on hold, one that runs, one that ended after the first checkpoint, and one that ended before it.
	jobs []*reprisev1.Job
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func recordPast(t *testing.T) (p past) {
	c := nodetest.New(t, local.Shape{Archive: "archive", Lanes: 1})
	c.Start(c.Nodes()...)
	submit := func(source string, hold bool) *reprisev1.Job {
		return c.Submit(source, &reprisev1.JobSpec{Parts: 2, ArgsJson: `{"hops": 5}`, Hold: hold})
	}
	checkpoint := func() {
		epoch, err := operator.Checkpoint(t.Context(), c.Client)
		must(t, err)
		p.checkpoints = append(p.checkpoints, epoch)
	}
	const loop = "def main(args):\n    while True:\n        emit('at', now())\n        sleep(%v)\n"
	p.jobs = []*reprisev1.Job{c.Wait(submit(nodetest.Relay, true)), submit(fmt.Sprintf(loop, 1), false), submit(fmt.Sprintf(loop, 0.01), false), c.Wait(submit(nodetest.Relay, false))}
	checkpoint()
	_, err := c.Client.Cancel(t.Context(), p.jobs[2].Id)
	must(t, err)
	p.jobs[2], err = c.Client.Wait(t.Context(), p.jobs[2].Id)
	must(t, err)
	for range 4 {
		checkpoint()
	}
	kept := c.OpenArchive()
	historytest.Eventually(t, "the archive", func() bool {
		reached, _ := kept.Reach(t.Context())
		return reached >= p.checkpoints[3]
	})
	c.Stop(c.Nodes()...)
	p.folder = c.ArchiveLocation()
	for _, job := range p.jobs {
		must(t, giveFile(t.Context(), kept, job, "shared"))
		must(t, giveFile(t.Context(), kept, job, fmt.Sprint("of job ", job.Id)))
	}
	return p
}

func fileOf(job *reprisev1.Job, text string) string {
	return fmt.Sprintf("job-%d-%d/%x", job.Id, job.SubmittedAt.AsTime().UnixNano(), text)
}

// giveFile archives one whose only piece is named by its text.
func giveFile(ctx context.Context, kept *archive.Archive, job *reprisev1.Job, text string) (err error) {
	piece := []byte(text)
	claim := &historypb.FileClaim{Job: job.Id, Submitted: job.SubmittedAt.AsTime().UnixNano(), Files: []*reprisev1.FileLayout{{Pieces: [][]byte{piece}}}}
	if claim.Generation, err = kept.PinPieces(ctx, fileOf(job, text), claim); err != nil {
		return err
	}
	return errors.Join(kept.WritePiece(ctx, claim.Generation, piece, piece), kept.WriteClaim(ctx, fileOf(job, text), claim))
}

func readFile(ctx context.Context, kept *archive.Archive, job *reprisev1.Job, text string) error {
	return kept.ReadPiece(ctx, fileOf(job, text), []byte(text), make([]byte, len(text)), func(data []byte) bool { return string(data) == text })
}

// giveAtEachStep has a new job take an expired job's piece, with a whole collection before each of its changes in turn.
func (p past) giveAtEachStep(t *testing.T) {
	job, expired := &reprisev1.Job{Id: 99, SubmittedAt: timestamppb.New(time.Now().Add(time.Hour))}, p.jobs[3]
	text := fmt.Sprint("of job ", expired.Id)
	for before := range 3 {
		location, steps := p.copyTo(t, t.TempDir()), 0
		kept, _, err := archive.OpenAt(t.Context(), location, nil)
		must(t, err)
		kept.WrapStore(func(s store.Store) store.Store {
			return stepped{s, func() error {
				if steps++; steps == before+1 {
					return p.collect(t, location, 2, unhindered)
				}
				return nil
			}}
		})
		must(t, giveFile(t.Context(), kept, job, text))
		must(t, readFile(t.Context(), kept, job, text))
		if err := readFile(t.Context(), kept, p.jobs[2], fmt.Sprint("of job ", p.jobs[2].Id)); !errors.Is(err, archive.ErrMissing) {
			t.Errorf("reading an expired job's file: %v", err)
		}
	}
}

func (p past) copyTo(t *testing.T, location string) string {
	to, err := store.Open(location)
	must(t, err)
	defer to.Close()
	must(t, fs.WalkDir(os.DirFS(p.folder), ".", func(key string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		data, err := fs.ReadFile(os.DirFS(p.folder), key)
		return errors.Join(err, to.Write(t.Context(), key, store.Bytes(data)))
	}))
	return location
}

func (p past) catalog(_ context.Context, query *journalpb.Query, _ model.Epoch) (*journalpb.Answer, error) {
	answer := new(journalpb.Answer)
	for _, job := range p.jobs {
		if job.Id == query.GetJob() || query.GetJobs() != nil && query.GetJobs().Before == 0 && job.Spec.Hold {
			answer.Jobs = append(answer.Jobs, job)
		}
	}
	return answer, nil
}

// collect is a new process that moves the horizon to one of the checkpoints.
func (p past) collect(t *testing.T, location string, checkpoint int, step func() error) error {
	opened, err := keeper.OpenArchiveOn(t.Context(), location, disk.NewMem(1), nil)
	if err != nil {
		return err
	}
	defer opened.Close()
	kept, err := archive.OpenLineage(location, opened.At.Lineage)
	if err != nil {
		return err
	}
	defer kept.Close()
	kept.WrapStore(func(s store.Store) store.Store { return stepped{s, step} })
	collector := horizon.Collector{
		Lenders: func(context.Context, horizon.Ask) (map[uint64]bool, error) { return map[uint64]bool{}, nil },
		Archive: kept, Source: opened.Source(), Catalog: p.catalog,
		Archived: func(context.Context, model.Epoch) error { return nil },
		SecureCatalog: func(context.Context, model.Epoch, *historypb.Horizon) (*historypb.TableCopy, error) {
			return &historypb.TableCopy{Mark: []uint64{0}}, nil
		},
	}
	epoch := uint64(p.checkpoints[checkpoint])
	return collector.Collect(t.Context(), &journalpb.GridHorizon{At: &journalpb.HorizonMove{Epoch: epoch}, ChangedEpoch: epoch + 1})
}

func unhindered() error { return nil }

// wantSound reads every byte of an archive, and replays the grid and the kept jobs from it. It returns how many objects are garbage.
func (p past) wantSound(t *testing.T, location string) (garbage uint64) {
	t.Helper()
	opened, err := keeper.OpenArchiveOn(t.Context(), location, disk.NewMem(1), nil)
	must(t, err)
	defer opened.Close()
	must(t, opened.Archive().Check(t.Context(), opened.At.Extent))
	if report, err := replay.Grid(t.Context(), opened.Source(), replay.Options{}); err != nil || report.Divergence != nil || report.EpochsVerified == 0 {
		t.Fatalf("replay of the grid: %+v, %v", report, err)
	}
	for _, job := range p.jobs[:2] {
		must(t, readFile(t.Context(), opened.Archive(), job, "shared"))
		must(t, readFile(t.Context(), opened.Archive(), job, fmt.Sprint("of job ", job.Id)))
		if report, err := replay.Job(t.Context(), opened.Source(), job, replay.JobOptions{}); err != nil || report.Divergence != nil || report.Hash == (model.Hash{}) {
			t.Fatalf("replay of job %d: %+v, %v", job.Id, report, err)
		}
	}
	if opened.Horizon() == nil {
		return 0
	}
	kinds, err := opened.Archive().Garbage(t.Context(), opened.Horizon())
	must(t, err)
	for _, kind := range kinds {
		garbage += kind.Objects
	}
	return garbage
}

// crashAtEachStep has each collector get one step further than the last.
func (p past) crashAtEachStep(t *testing.T, location string) {
	crash, crashes := errors.New("crash"), 0
	for _, checkpoint := range []int{0, 2} {
		for allowed, left := int64(0), uint64(0); ; crashes++ {
			var steps atomic.Int64
			err := p.collect(t, location, checkpoint, func() error {
				if steps.Add(1) > allowed {
					return crash
				}
				return nil
			})
			garbage := p.wantSound(t, location)
			if err == nil && garbage == 0 {
				break
			} else if !errors.Is(err, crash) {
				t.Fatalf("after %d changes, with %d objects left to delete: %v", allowed, garbage, err)
			} else if garbage >= left {
				allowed++
			}
			left = garbage
		}
	}
	if crashes < 12 {
		t.Errorf("only %d collectors crashed", crashes)
	}
}

// pauseAtEachStep has collectors sleep through two later moves, each before another of its changes.
func (p past) pauseAtEachStep(t *testing.T, location string) {
	must(t, p.collect(t, location, 0, unhindered))
	var sleepers sync.WaitGroup
	wake := make(chan struct{})
	for allowed := range int64(7) {
		asleep := make(chan struct{})
		note := sync.OnceFunc(func() { close(asleep) })
		sleepers.Go(func() {
			defer note()
			var steps atomic.Int64
			_ = p.collect(t, location, 1, func() error { // It may find that what it was reading has gone.
				if steps.Add(1) > allowed {
					note()
					<-wake
				}
				return nil
			})
		})
		<-asleep
	}
	err := errors.Join(p.collect(t, location, 1, unhindered), p.collect(t, location, 2, unhindered))
	close(wake)
	sleepers.Wait()
	must(t, err)
	p.wantSound(t, location)
	must(t, p.collect(t, location, 2, unhindered))
	if garbage := p.wantSound(t, location); garbage > 0 {
		t.Errorf("%d objects are left", garbage)
	}
}

func TestACollectorMayCrashOrSleepAtAnyStep(t *testing.T) {
	tier.RealClock(t)
	p := recordPast(t)
	t.Run("in a folder", func(t *testing.T) {
		p.crashAtEachStep(t, p.copyTo(t, t.TempDir()))
		p.pauseAtEachStep(t, p.copyTo(t, t.TempDir()))
		p.giveAtEachStep(t)
	})
	t.Run("in SeaweedFS", func(t *testing.T) {
		bucket := archive.NewBucket(t)
		p.crashAtEachStep(t, p.copyTo(t, bucket+"&prefix=crashed/"))
		p.pauseAtEachStep(t, p.copyTo(t, bucket+"&prefix=paused/"))
	})
}

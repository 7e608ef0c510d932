package catalog

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

const largeResult = 20_002

// amendedJournal has two jobs with large results, which are amended once the grid has forgotten them. The second is on hold.
func amendedJournal(t *testing.T) *journaltest.Journal {
	j := journaltest.New(1, 1)
	for range 2 {
		_, err := j.Submit("ada", "def main(args):\n    return 'a' * 20000\n", new(reprisev1.JobSpec))
		check(t, err)
	}
	j.Run(20)
	j.Step(j.Now()+3600e9, false)
	j.Run(2)
	if len(j.Grid.Query(jobQuery(1)).Jobs) > 0 {
		t.Fatal("the grid has not forgotten the job")
	}
	for job := uint64(1); job <= 2; job++ {
		j.Control(&journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: &journalpb.Amendment{Job: job, Revision: 1, Hold: job == 2}}})
	}
	j.Run(5)
	return j
}

func jobQuery(id uint64) *journalpb.Query {
	return &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}}
}

func runToEnd(t *testing.T, files disk.FS, src history.Source, end model.Epoch) (*Catalog, func()) {
	live := new(history.Changes)
	live.Restart(end)
	c, stop := runBeside(t, files, src, live)
	ask(t, c, nil, end)
	return c, stop
}

func TestAnAmendmentKeepsALargeResult(t *testing.T) {
	j, files := amendedJournal(t), disk.NewMem(1)
	for life := range 2 {
		c, stop := runToEnd(t, files, j, j.Epoch())
		if job := ask(t, c, jobQuery(1), j.Epoch()).Jobs[0]; job.Revision != 1 || len(job.Result.GetJson()) != largeResult {
			t.Errorf("in life %d, the job is %v", life, job)
		}
		stop()
	}
}

// shaky is a history that can be out of reach, and whose grid's inputs begin at a horizon.
type shaky struct {
	*journaltest.Journal
	horizon model.Epoch
	down    atomic.Bool
}

func (s *shaky) Head(ctx context.Context) (history.Head, error) {
	head, err := s.Journal.Head(ctx)
	if head.Sealed, head.Horizon = head.Chained, s.horizon; s.down.Load() {
		err = history.ErrNoArchive
	}
	return head, err
}

func (s *shaky) Times(_ context.Context, epoch, _ model.Epoch) ([]model.Time, error) {
	return timeOf(s.Journal, epoch)
}

func TestErasedResultsAreMendedBeforeTheCatalogIsCopied(t *testing.T) {
	for name, horizon := range map[string]model.Epoch{"from the grid": 0, "behind the horizon": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			j, files := amendedJournal(t), disk.NewMem(1)
			_, stop := runToEnd(t, files, j, j.Epoch())
			stop()
			table, err := runs.Open(files, folder)
			check(t, err)
			erased := []runs.Row{{Key: mendedKey}, {Key: runs.Key{Table: resultsTable, ID: 1}}, {Key: runs.Key{Table: resultsTable, ID: 2}}}
			check(t, errors.Join(table.Write(erased, table.Mark()), table.Close()))

			src := &shaky{Journal: j, horizon: horizon}
			src.down.Store(true)
			c, _ := runToEnd(t, files, src, j.Epoch())
			historytest.Eventually(t, "a problem", func() bool { return c.Problem(0) != nil })
			if _, err := c.Freeze(t.Context(), j.Epoch(), j.Epoch()); !errors.Is(err, history.ErrBehind) {
				t.Errorf("a copy of the spoiled catalog gave %v", err)
			} else if answer, err := c.Query(t.Context(), jobQuery(1), j.Epoch()); !errors.Is(err, history.ErrBehind) {
				t.Errorf("the spoiled catalog answered %v, %v", answer, err)
			}
			src.down.Store(false)
			historytest.Eventually(t, "a copy", func() bool {
				frozen, err := c.Freeze(t.Context(), j.Epoch(), 0)
				return err == nil && frozen.Close() == nil
			})
			for id, lost := range map[uint64]bool{1: horizon > 0, 2: false} {
				if job := ask(t, c, jobQuery(id), j.Epoch()).Jobs[0]; job.ResultOmitted != lost || !lost && len(job.Result.GetJson()) != largeResult {
					t.Errorf("job %d is %v", id, job)
				}
			}
		})
	}
}

// oneCopy is a shelf with only a spare.
type oneCopy struct{ *runs.Frozen }

func (oneCopy) Latest(context.Context, uint64) (*historypb.TableCopy, error) { return nil, nil }
func (s oneCopy) Spare(context.Context) (*historypb.TableCopy, error)        { return s.Copy, nil }
func (s oneCopy) ReadRun(_ context.Context, run *historypb.TableRun, to io.Writer) error {
	return s.WriteRun(slices.Index(s.Copy.Runs, run), to)
}

func TestAResultThatAnotherReplicaMendedOutlivesTheHorizon(t *testing.T) {
	j, files, others := amendedJournal(t), disk.NewMem(1), disk.NewMem(1)
	var tables []*runs.Table
	for _, fs := range []disk.FS{files, others} {
		_, stop := runToEnd(t, fs, j, j.Epoch())
		stop()
		table, err := runs.Open(fs, folder)
		check(t, err)
		tables = append(tables, table)
	}
	erased := []runs.Row{{Key: mendedKey}, {Key: runs.Key{Table: resultsTable, ID: 1}}}
	mended, err := tables[1].Freeze()
	check(t, errors.Join(err, tables[0].Write(erased, tables[0].Mark()), tables[0].Close(), tables[1].Close()))

	live := new(history.Changes)
	live.Restart(j.Epoch())
	c := New(files, &shaky{Journal: j, horizon: 20}, live, slog.New(slog.DiscardHandler))
	c.Copies = &Copies{Shelf: oneCopy{mended}, Released: func() model.Epoch { return 0 }}
	var running sync.WaitGroup
	running.Go(func() { c.Run(t.Context()) })
	t.Cleanup(running.Wait)
	if job := ask(t, c, jobQuery(1), j.Epoch()).Jobs[0]; len(job.Result.GetJson()) != largeResult {
		t.Errorf("the expired job is %v", job)
	}
}

func TestAnArraysErasedResultIsGatheredAgainBehindTheHorizon(t *testing.T) {
	j, files := journaltest.New(1, 1), disk.NewMem(1)
	program, _, err := cell.CompileUnder(j.Rules, "job.star", []byte("def main(args):\n    return args['text'] * 10000 + 'z' * (1 // args['ok'])\n"))
	check(t, err)
	j.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
		Owner: "ada", Spec: &reprisev1.JobSpec{Hold: true, Array: &reprisev1.Array{Size: 3}}, Program: program, ProgramHash: starts.ProgramHash(program),
		Plan: &journalpb.Plan{Items: `{"text":"a","ok":1}` + "\n" + `{"text":"b","ok":0}` + "\n" + `{"text":"cc","ok":1}`},
	}}})
	j.Run(40)
	c, stop := runToEnd(t, files, j, j.Epoch())
	want := ask(t, c, jobQuery(1), j.Epoch()).Jobs[0].Result.GetJson()
	stop()
	table, err := runs.Open(files, folder)
	check(t, err)
	erased := []runs.Row{{Key: mendedKey}, {Key: runs.Key{Table: resultsTable, ID: 1}}, {Key: runs.Key{Table: resultsTable, ID: 4}}}
	check(t, errors.Join(table.Write(erased, table.Mark()), table.Close()))

	c, _ = runToEnd(t, files, &shaky{Journal: j, horizon: j.Epoch()}, j.Epoch())
	historytest.Eventually(t, "a copy", func() bool {
		frozen, err := c.Freeze(t.Context(), j.Epoch(), 0)
		return err == nil && frozen.Close() == nil
	})
	if got := ask(t, c, jobQuery(1), j.Epoch()).Jobs[0].Result.GetJson(); got != want || len(want) < 30_000 {
		t.Errorf("the result has %d bytes, and had %d", len(got), len(want))
	}
}

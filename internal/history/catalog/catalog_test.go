package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// lane is a control lane that waits at an epoch, and notes where it was last read from.
type lane struct {
	*journaltest.Journal
	end, from model.Epoch
}

func (l *lane) Tape(ctx context.Context, cell model.CellID, from, _ model.Epoch, yield func([]byte) error) error {
	l.from = from
	if err := l.Journal.Tape(ctx, cell, from, l.end, yield); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// run starts a catalog whose live grid is far ahead, so that it derives everything.
func run(t *testing.T, path disk.FS, src history.Source) (*Catalog, func()) {
	live := new(history.Changes)
	live.Restart(1 << 40)
	return runBeside(t, path, src, live)
}

func runBeside(t *testing.T, path disk.FS, src history.Source, live *history.Changes) (*Catalog, func()) {
	c := New(path, src, live, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx) })
	stop := func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return c, stop
}

func ask(t *testing.T, c *Catalog, query *journalpb.Query, atLeast model.Epoch) (answer *journalpb.Answer) {
	t.Helper()
	historytest.Eventually(t, "the catalog", func() bool {
		var err error
		if answer, err = c.Query(t.Context(), query, atLeast); err != nil && !errors.Is(err, history.ErrBehind) {
			t.Fatal(err)
		}
		return err == nil
	})
	return answer
}

var programs = []string{
	"def main(args):\n    return 1\n",
	"def main(args):\n    sleep(0.03)\n    fail('oops')\n",
	"def main(args):\n    recv()\n",
}

// busyJournal has 90 jobs of three owners, which succeed, fail or go on. Some are shared.
func busyJournal(t *testing.T) *journaltest.Journal {
	j := journaltest.New(1, 2)
	j.CheckpointEvery = 20
	for i := range 90 {
		spec := &reprisev1.JobSpec{}
		if i%4 == 0 {
			spec.SharedWith = []string{"user0", "guest"}
		}
		if _, err := j.Submit(fmt.Sprint("user", i/2%3), programs[i%3], spec); err != nil {
			t.Fatal(err)
		}
		j.Run(1)
	}
	j.Control(&journalpb.Control{Kind: &journalpb.Control_Share{Share: &journalpb.Share{Job: 3, With: []string{"guest"}}}})
	j.Run(30)
	return j
}

func queries() (all []*journalpb.Query) {
	for _, viewer := range []string{"", "user0", "user1", "guest", "nobody"} {
		for _, id := range []uint64{0, 1, 2, 3, 50, 89, 90, 91} {
			all = append(all,
				&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Job{Job: id}},
				&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{Before: id}}},
				&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{Before: id, Owner: "user2", Limit: 7}}},
				&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{Before: id, LiveOnly: true}}},
				&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Faults{Faults: &reprisev1.ListFaultsRequest{Before: 2 * id, Limit: 9}}},
				&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Faults{Faults: &reprisev1.ListFaultsRequest{Job: id}}},
			)
		}
		for id := range uint64(30) {
			all = append(all, &journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Faults{Faults: &reprisev1.ListFaultsRequest{Fault: id}}})
		}
	}
	return all
}

// wantGridsAnswers holds for as long as the grid has forgotten nothing.
func wantGridsAnswers(t *testing.T, c *Catalog, j *journaltest.Journal) {
	t.Helper()
	for _, query := range queries() {
		got, want := ask(t, c, query, j.Epoch()), j.Grid.Query(query)
		if got.LastJob, got.Time = want.LastJob, 0; !proto.Equal(got, want) {
			t.Fatalf("%v:\ngot  %v\nwant %v", query, got, want)
		}
	}
}

func TestAnswersAsTheGridDoesAcrossRestarts(t *testing.T) {
	j, path := busyJournal(t), disk.NewMem(1)
	if len(j.Faults) != 30 {
		t.Fatalf("the journal has %d faults", len(j.Faults))
	}
	c, stop := run(t, path, &lane{Journal: j, end: 50})
	ask(t, c, nil, 50)
	if _, err := c.Query(t.Context(), nil, 51); !errors.Is(err, history.ErrBehind) {
		t.Fatalf("asked beyond its epoch, it said %v", err)
	}
	stop()

	// Half of the changes are now in the file, and half only in memory.
	rest := &lane{Journal: j, end: j.Epoch()}
	c, stop = run(t, path, rest)
	wantGridsAnswers(t, c, j)
	if stop(); rest.from != 41 {
		t.Fatalf("it resumed at epoch %d, not after the checkpoint at 40", rest.from)
	}
	c, _ = run(t, path, rest)
	wantGridsAnswers(t, c, j)
}

// counted notes how many epochs the catalog's own grid has read.
type counted struct {
	*journaltest.Journal
	epochs atomic.Uint64
}

func (c *counted) Tape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	c.epochs.Add(uint64(through - from + 1))
	return c.Journal.Tape(ctx, cell, from, through, yield)
}

func TestDerivesOnlyWhatTheLiveGridDoesNotPassOn(t *testing.T) {
	j, live := busyJournal(t), new(history.Changes)
	src := &counted{Journal: j}
	c, _ := runBeside(t, disk.NewMem(1), src, live)
	pass := func(from, through model.Epoch) {
		err := rederive.Grid(t.Context(), j, from, through, func(seal model.Seal, outcome *grid.Outcome) error {
			live.Add(history.Batch{Seal: seal, Jobs: outcome.Jobs, Faults: outcome.Faults})
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		ask(t, c, nil, through)
	}
	pass(1, 40)
	live.Restart(60) // a gap
	pass(61, 90)
	live.Restart(80) // an overlap
	pass(81, j.Epoch())
	if wantGridsAnswers(t, c, j); src.epochs.Load() != 20 {
		t.Errorf("it derived %d epochs, where 20 were missing", src.epochs.Load())
	}
}

func TestRemembersWhatTheGridForgets(t *testing.T) {
	j := busyJournal(t)
	j.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{Owner: "user0", RequestId: "once"}}})
	j.Run(1)
	query := &journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{}}}
	want := j.Grid.Query(query).Jobs
	j.CheckpointEvery = 1 << 20
	j.Run(70_000)
	if left := len(j.Grid.Query(query).Jobs); left != 30 {
		t.Fatalf("the grid still holds %d jobs", left)
	}
	c, _ := run(t, disk.NewMem(1), &lane{Journal: j, end: j.Epoch()})
	if got := ask(t, c, query, j.Epoch()).Jobs; !slices.EqualFunc(got, want, func(a, b *reprisev1.Job) bool { return proto.Equal(a, b) }) {
		t.Fatalf("got %d jobs that differ from the %d wanted", len(got), len(want))
	}
	ended := want[0]
	name := &journalpb.RequestName{Owner: ended.Owner, RequestId: ended.RequestId}
	retry := &journalpb.Query{Kind: &journalpb.Query_RequestIds{RequestIds: &journalpb.RequestNames{Names: []*journalpb.RequestName{name}}}}
	remembered := j.Grid.Query(&journalpb.Query{Viewer: ended.Owner, Kind: &journalpb.Query_RequestId{RequestId: ended.RequestId}}).Jobs
	if got := ask(t, c, retry, j.Epoch()); len(remembered) != 0 || len(got.Jobs) != 1 || got.Jobs[0].Id != ended.Id || got.Time == 0 {
		t.Errorf("the request id of job %d gives %v", ended.Id, got)
	}
	if name.Owner = "guest"; len(ask(t, c, retry, j.Epoch()).Jobs) != 0 {
		t.Error("a request id is found under another owner")
	}
}

func TestACatalogOfAnotherHistoryIsBuiltAgain(t *testing.T) {
	j, path := busyJournal(t), disk.NewMem(1)
	other, err := openStore(path)
	if err != nil {
		t.Fatal(err)
	}
	other.jobs[91] = &reprisev1.Job{Id: 91}
	if err := errors.Join(other.save(model.Seal{Epoch: 100, Time: 1}), other.Close()); err != nil {
		t.Fatal(err)
	}
	c, _ := run(t, path, &lane{Journal: j, end: j.Epoch()})
	wantGridsAnswers(t, c, j)
}

func TestDamagedFilesAreBuiltAgain(t *testing.T) {
	j, sound := busyJournal(t), disk.NewMem(1)
	for _, end := range []model.Epoch{80, 90, j.Epoch()} {
		c, stop := run(t, sound, &lane{Journal: j, end: end})
		ask(t, c, nil, end)
		stop()
	}
	historytest.EachDamage(t, sound, 8, func(t *testing.T, damaged *disk.Mem) {
		c, stop := run(t, damaged, &lane{Journal: j, end: j.Epoch()})
		wantGridsAnswers(t, c, j)
		stop()
		table, err := runs.Open(damaged, folder)
		if err != nil {
			t.Fatal(err)
		}
		if rows, err := table.Rows(runs.Key{Table: jobsTable, ID: 100}, 100); err != nil || len(rows) != 90 {
			t.Fatalf("the files hold %d jobs: %v", len(rows), err)
		}
	})
}

func TestTheFirstReleasesFileIsNeverBelieved(t *testing.T) {
	j, fs := busyJournal(t), disk.NewMem(1)
	if err := disk.WriteFile(fs, "catalog.db", []byte("anything")); err != nil {
		t.Fatal(err)
	}
	c, _ := run(t, fs, &lane{Journal: j, end: j.Epoch()})
	wantGridsAnswers(t, c, j)
	if _, err := fs.Open("catalog.db"); err == nil {
		t.Error("it still takes up space")
	}
}

func TestListingsMergeStoredAndUnsavedJobs(t *testing.T) {
	s, err := openStore(disk.NewMem(1))
	if err != nil {
		t.Fatal(err)
	}
	var want []uint64
	for id := uint64(3 * idsAtOnce); id > 0; id-- {
		if want = append(want, id); id%7 != 0 {
			s.jobs[id] = &reprisev1.Job{Id: id}
		}
	}
	if err := s.save(model.Seal{Epoch: 1}); err != nil {
		t.Fatal(err)
	}
	unsaved := slices.DeleteFunc(slices.Clone(want), func(id uint64) bool { return id%7 > 1 })
	var got []uint64
	for id := range (&view{store: s}).descending(jobsTable, unsaved, 0) {
		got = append(got, id)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("got %v", got)
	}
}

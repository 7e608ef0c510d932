package catalog

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/search"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pastJob has fields that are independent of each other and of its id, which is the worst for columns.
func pastJob(id uint64) *reprisev1.Job {
	r := rand.New(rand.NewPCG(id, 1))
	at := time.Unix(1_800_000_000+int64(id), r.Int64N(1e9))
	job := &reprisev1.Job{
		Id: id, Owner: fmt.Sprint("user", r.IntN(1+r.IntN(20))), RequestId: fmt.Sprintf("%026x", r.Uint64()), ProgramHash: make([]byte, 32),
		State: reprisev1.JobState_JOB_STATE_SUCCEEDED + reprisev1.JobState(r.IntN(20)/19), SubmittedAt: timestamppb.New(at), EndedAt: timestamppb.New(at.Add(time.Minute)),
		Devices: []*reprisev1.DeviceUse{{Device: fmt.Sprint("alpha/q", r.IntN(16)), SettingsId: 1 + r.Uint64N(20)}},
		Result:  &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: fmt.Sprintf(`{"energy":%v,"rounds":%d}`, r.NormFloat64(), r.IntN(50))}},
		Spec: &reprisev1.JobSpec{
			Name: fmt.Sprint("run-", id), Tags: map[string]string{"molecule": fmt.Sprint("m", r.IntN(10)), "study": fmt.Sprint(r.IntN(1000))},
			ArgsJson: fmt.Sprintf(`{"r":%v,"shots":%d}`, 3*r.Float64(), 1<<r.IntN(12)),
		},
	}
	if r.IntN(10) == 0 {
		job.Spec.ReadableBy = []string{"project:chem"}
	}
	return job
}

func noteSettings(s *store) {
	for id := range uint64(20) {
		s.noteSettings(grid.Settings{ID: id + 1, JSON: fmt.Sprintf(`{"readout_error":%v}`, float64(id)/1000)})
	}
}

func saveAll(t testing.TB, s *store) {
	check(t, s.save(model.Seal{Epoch: 1}))
	s.forgetSaved()
	check(t, s.Tidy(t.Context()))
}

// found reads pages as a gateway does, until it has so many jobs.
func found(t testing.TB, s *store, viewer string, where []string, most int) (ids []uint64) {
	const limit = 100
	for request := (&reprisev1.ListJobsRequest{Where: where, Limit: limit}); ; {
		v, answer := &view{store: s}, new(journalpb.Answer)
		v.answer(&journalpb.Query{Viewer: viewer, Projects: []string{"chem"}, Kind: &journalpb.Query_Jobs{Jobs: request}}, answer)
		check(t, v.err)
		for _, job := range answer.Jobs {
			ids = append(ids, job.Id)
		}
		if request.Before = answer.NextBefore; len(answer.Jobs) == limit {
			request.Before = ids[len(ids)-1]
		}
		if request.Before == 0 || len(ids) >= most {
			return ids
		}
	}
}

var searches = []string{
	"name = run-1", "name ~ N-1000", "tags.molecule = m3", "tags.study = 7 and tags.molecule = m3 and state = failed", "submitted < 2027-01-15T08:01",
	"args.r > 1.5 and args.r < 1.5001", "result.energy < -4.5", "args.r > 2.9 and result.energy < -2 and args.shots = 1024",
	"device = alpha/q3 and settings.readout_error > 0.018 and args.r < 0.1", "state = running or tags.late or args.pad ~ y",
}

func TestSearchesFindWhatALookAtEveryJobWould(t *testing.T) {
	const jobs = 2500
	files, r := disk.NewMem(1), rand.New(rand.NewPCG(1, 2))
	// The first jobs are as a release without columns stored them.
	table, err := runs.Open(files, folder)
	check(t, err)
	var rows []runs.Row
	order := r.Perm(jobs)
	for _, n := range order[:jobs/2] {
		job := pastJob(uint64(n + 1))
		job.Spec.ReadableBy = nil
		rows = append(rows, runs.Row{Key: runs.Key{Table: jobsTable, ID: job.Id}, Value: model.Marshal(job)}, runs.Row{Key: runs.Key{Table: jobsOf(job.Owner), ID: job.Id}})
	}
	check(t, table.Write(rows, runs.Mark{1}))
	check(t, table.Close())

	s, err := openStore(files)
	check(t, err)
	noteSettings(s)
	for i, n := range order[jobs/2:] {
		job := pastJob(uint64(n + 1))
		switch old := uint64(order[r.IntN(50)] + 1); r.IntN(20) {
		case 0:
			job.State = reprisev1.JobState_JOB_STATE_RUNNING
		case 1:
			job.Spec.ArgsJson = `{"r":2.95,"pad":"` + strings.Repeat("x", 2000) + `y"}`
		case 2:
			s.amend(&journalpb.Amendment{Job: old, Revision: uint64(i), Tags: map[string]string{"late": ""}, SharedWith: []string{"user1"}})
		case 3:
			s.amend(&journalpb.Amendment{Job: old, Revision: uint64(i), Tags: map[string]string{"molecule": "m3"}})
		}
		if s.noteJob(job); i%300 == 0 {
			saveAll(t, s)
		}
	}
	for life := range 2 {
		v := &view{store: s}
		var all []*reprisev1.Job
		for id := uint64(jobs); id > 0; id-- {
			all = append(all, v.job(id))
		}
		for _, where := range append(slices.Collect(slices.Chunk(searches, 1)), nil) {
			query, err := search.Parse(where, time.Now())
			check(t, err)
			for _, viewer := range []string{"", "user1", "stranger"} {
				var want []uint64
				for _, job := range all {
					if grid.Visible(job, viewer, "chem") && query.In(v).Matches(job) {
						want = append(want, job.Id)
					}
				}
				if got := found(t, s, viewer, where, jobs); !slices.Equal(got, want) {
					t.Errorf("in life %d, %q finds %d jobs by %v, and not these %d", life, viewer, len(got), where, len(want))
				}
			}
		}
		saveAll(t, s)
		check(t, s.Close())
		s, err = openStore(files)
		check(t, err)
	}
}

func TestAJobIsAmendedLongAfterTheGridHasForgottenIt(t *testing.T) {
	j := busyJournal(t)
	j.CheckpointEvery = 10_000
	j.Run(70_000)
	amend := func(a *journalpb.Amendment) model.Epoch {
		j.Control(&journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: a}})
		j.Run(2)
		return j.Epoch()
	}
	// Job 2 has failed.
	share := &journalpb.Amendment{Job: 2, Revision: 1, Tags: map[string]string{"paper": "fig3"}, ReadableBy: []string{"project:chem"}}
	shared, undone, repeated := amend(share), amend(&journalpb.Amendment{Job: 2, Revision: 2, Tags: share.Tags}), amend(share)
	if len(j.Grid.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: 2}}).Jobs) > 0 {
		t.Fatal("the grid has not forgotten the job")
	}
	kept := disk.NewMem(1)
	for _, life := range []struct {
		files disk.FS
		end   model.Epoch
		want  int
	}{{kept, shared, 1}, {kept, undone, 0}, {kept, repeated, 0}, {disk.NewMem(1), shared, 1}, {disk.NewMem(1), repeated, 0}} {
		c, stop := run(t, life.files, &lane{Journal: j, end: life.end})
		for _, query := range []*journalpb.Query{
			{Kind: &journalpb.Query_Job{Job: 2}}, {Kind: &journalpb.Query_Jobs{}}, {Kind: &journalpb.Query_Faults{}},
			{Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{Where: []string{"tags.paper = fig3"}}}},
		} {
			query.Viewer, query.Projects = "member", []string{"chem"}
			if answer := ask(t, c, query, life.end); len(answer.Jobs)+len(answer.Faults) != life.want {
				t.Errorf("at epoch %d, %v gives %v", life.end, query, answer)
			}
		}
		stop()
	}
}

func BenchmarkColumns(b *testing.B) {
	s, err := openStore(disk.NewMem(1))
	check(b, err)
	jobs, rows := make([]*reprisev1.Job, maxUnsaved), map[runs.Key][]byte{}
	for i := range jobs {
		jobs[i] = pastJob(uint64(1<<20 + i))
	}
	for b.Loop() {
		(&view{store: s}).addColumns(rows, slices.Values(jobs))
	}
	bytes := 0
	for _, row := range rows {
		bytes += len(row)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(jobs)), "µs/job")
	b.ReportMetric(float64(bytes)/float64(len(jobs)), "B/job")
}

func BenchmarkSearchAmongAMillionJobs(b *testing.B) {
	const jobs = 1_000_000
	dir := b.TempDir()
	files, err := disk.OpenDir(dir)
	check(b, err)
	s, err := openStore(files)
	check(b, err)
	noteSettings(s)
	var saving time.Duration
	for id := uint64(1); id <= jobs; id++ {
		if s.noteJob(pastJob(id)); id%maxUnsaved == 0 {
			began := time.Now()
			saveAll(b, s)
			saving += time.Since(began)
		}
	}
	var bytes int64
	check(b, filepath.Walk(dir, func(_ string, file fs.FileInfo, err error) error {
		bytes += file.Size()
		return err
	}))
	b.Logf("for each job, the whole catalog takes %d bytes, and %v to save", bytes/jobs, saving/jobs)
	for _, where := range searches {
		for _, viewer := range []string{"", "user0"} {
			b.Run(viewer+":"+where, func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(float64(len(found(b, s, viewer, []string{where}, 100))), "jobs")
				}
			})
		}
	}
}

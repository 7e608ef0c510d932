package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// lab has a journal, and a catalog that follows it when asked to.
type lab struct {
	*testing.T
	*journaltest.Journal
	c       *Catalog
	program []byte
}

// newLab runs job 1, which never ends.
func newLab(t *testing.T) *lab {
	l := &lab{T: t, Journal: journaltest.New(1, 1), c: New(disk.NewMem(1), nil, new(history.Changes), nil)}
	l.CheckpointEvery = 20
	_, err := l.Submit("ada", "def main(args):\n    if 'waits' in args:\n        recv()\n    if 'fails' in args:\n        fail('oops')\n", &reprisev1.JobSpec{ArgsJson: `{"waits":1}`})
	check(t, err)
	l.c.store, err = openStore(l.c.fs)
	check(t, err)
	l.run(3)
	l.program = l.job(1).ProgramHash
	return l
}

func (l *lab) run(epochs int) {
	l.Journal.Run(epochs)
	check(l.T, rederive.Grid(l.Context(), l.Journal, l.c.seal.Epoch+1, l.Epoch(), func(seal model.Seal, outcome *grid.Outcome) error {
		l.c.note(history.BatchOf(seal, outcome))
		return nil
	}))
}

func (l *lab) array(spec *reprisev1.JobSpec, items ...string) {
	spec.Array = &reprisev1.Array{Size: uint32(len(items))}
	plan := &journalpb.Plan{Items: strings.Join(items, "\n")}
	for range spec.After {
		plan.Given = append(plan.Given, new(journalpb.Given))
	}
	l.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{Owner: "ada", Spec: spec, ProgramHash: l.program, Plan: plan}}})
}

func (l *lab) ask(query *journalpb.Query) *journalpb.Answer { return ask(l.T, l.c, query, l.Epoch()) }
func (l *lab) job(id uint64) *reprisev1.Job                 { return l.ask(jobQuery(id)).Jobs[0] }

func (l *lab) faults(viewer string, job uint64) []*reprisev1.Fault {
	return l.ask(&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Faults{Faults: &reprisev1.ListFaultsRequest{Job: job, Limit: 1000}}}).Faults
}

// amendment is the one that a gateway would save now.
func (l *lab) amendment(id uint64, change *reprisev1.AmendJobRequest) *journalpb.Control {
	job := l.job(id)
	next := grid.AmendmentOf(job, change)
	if job.Spec.Array != nil {
		next.Cover = &journalpb.Cover{Change: change}
	}
	return &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: next}}
}

func marksOf(job *reprisev1.Job) map[string]string {
	marks := map[string]string{"tags.a": job.Spec.Tags["a"], "tags.b": job.Spec.Tags["b"], "hold": fmt.Sprint(job.Spec.Hold), "a": "", "b": ""}
	for _, name := range job.Spec.SharedWith {
		marks[name] += "controls"
	}
	for _, name := range job.Spec.ReadableBy {
		marks[name] += "reads"
	}
	return marks
}

func randomChange(r *rand.Rand) (change *reprisev1.AmendJobRequest, mark, value string) {
	name, text, hold := []string{"a", "b"}[r.IntN(2)], fmt.Sprint("v", r.IntN(2)), r.IntN(2) == 0
	switch names := []string{name}; r.IntN(6) {
	case 0:
		return &reprisev1.AmendJobRequest{Tags: map[string]string{name: text}}, "tags." + name, text
	case 1:
		return &reprisev1.AmendJobRequest{RemoveTags: names}, "tags." + name, ""
	case 2:
		return &reprisev1.AmendJobRequest{SharedWith: names}, name, "controls"
	case 3:
		return &reprisev1.AmendJobRequest{ReadableBy: names}, name, "reads"
	case 4:
		return &reprisev1.AmendJobRequest{Unshare: names}, name, ""
	}
	return &reprisev1.AmendJobRequest{Hold: &hold}, "hold", fmt.Sprint(hold)
}

func TestAMemberHasTheLatestChangeToItOrToItsArray(t *testing.T) {
	const array, failed, last = 2, 3, 6
	for seed := range uint64(8) {
		l, r := newLab(t), rand.New(rand.NewPCG(seed, 1))
		l.array(&reprisev1.JobSpec{ReadableBy: []string{"a"}}, `{"fails":1}`, `{}`, `{}`, `{"waits":1}`)
		l.run(20)
		want := map[uint64]map[string]string{}
		for id := uint64(1); id <= last; id++ {
			want[id] = marksOf(l.job(id))
		}
		var late []*journalpb.Control
		for step := range 60 {
			if step == 40 { // The grid forgets the array too.
				l.Control(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: array}})
				l.run(20)
			}
			if step == 20 || step == 40 {
				l.Step(l.Now()+3600e9, false)
				l.run(1)
			}
			target := array + uint64(r.IntN(2)*r.IntN(last-1))
			change, mark, value := randomChange(r)
			for id := uint64(array); id <= last; id++ {
				if target == array || target == id {
					want[id][mark] = value
				}
			}
			saved := l.amendment(target, change)
			if slow, _, _ := randomChange(r); target == array { // It is overtaken.
				late = append(late, l.amendment(array+r.Uint64N(last-1), slow))
			}
			l.Control(saved)
			l.run(3)
			late = append(late, saved)
			l.Control(late[r.IntN(len(late))])
			if l.run(3); r.IntN(3) == 0 {
				saveAll(t, l.c.store)
			}
			for id, marks := range want {
				for _, job := range append(l.Grid.Query(jobQuery(id)).Jobs, l.job(id)) {
					if !maps.Equal(marksOf(job), marks) || job.Revision != l.job(id).Revision {
						t.Fatalf("seed %d, step %d: %v lacks %v", seed, step, job, marks)
					}
				}
			}
			having := func(wanted func(marks map[string]string) bool) (ids []uint64) {
				for id := uint64(last); id > 0; id-- {
					if wanted(want[id]) {
						ids = append(ids, id)
					}
				}
				return ids
			}
			for _, where := range []string{"tags.a=v0", "tags.b=v1", "hold=true", "hold=false"} {
				mark, value, _ := strings.Cut(where, "=")
				if got := found(t, l.c.store, "ada", []string{where}, last); !slices.Equal(got, having(func(m map[string]string) bool { return m[mark] == value })) {
					t.Fatalf("seed %d, step %d: %s finds %v among %v", seed, step, where, got, want)
				}
			}
			for _, viewer := range []string{"a", "b"} {
				sees := having(func(m map[string]string) bool { return m[viewer] != "" })
				if got, faults := found(t, l.c.store, viewer, nil, last), l.faults(viewer, 0); !slices.Equal(got, sees) ||
					(len(faults) == 1) != (slices.Contains(sees, array) || slices.Contains(sees, failed)) {
					t.Fatalf("seed %d, step %d: %s may see %v, and lists %v and %v", seed, step, viewer, sees, got, faults)
				}
			}
		}
	}
}

func TestAHoldMissesMembersThatHaveExpired(t *testing.T) {
	l := newLab(t)
	l.array(new(reprisev1.JobSpec), `{}`, `{"waits":1}`)
	l.run(20)
	l.Control(&journalpb.Control{Kind: &journalpb.Control_Horizon{Horizon: &journalpb.HorizonMove{Epoch: 20}}})
	l.Step(l.Now()+3600e9, false)
	l.run(3)
	l.Control(l.amendment(2, &reprisev1.AmendJobRequest{Hold: new(true)}))
	if l.run(3); l.job(3).Spec.Hold || !l.job(4).Spec.Hold {
		t.Errorf("the members are %v and %v", l.job(3), l.job(4))
	}
}

func TestNothingIsStoredForEachMemberAndReader(t *testing.T) {
	l := newLab(t)
	l.array(new(reprisev1.JobSpec), slices.Repeat([]string{`{"fails":1}`}, 50)...)
	l.run(40)
	var names []string
	for i := range 1000 {
		names = append(names, fmt.Sprintf("%0100d", i))
	}
	l.Control(l.amendment(2, &reprisev1.AmendJobRequest{ReadableBy: names}))
	l.run(3)
	saveAll(t, l.c.store)
	for _, table := range []uint64{jobsOf(names[7]), faultsOf(names[7]), studiesOf(names[7])} {
		if rows, err := l.c.store.Rows(runs.Key{Table: table, ID: 1 << 40}, 100); err != nil || len(rows) > 1 {
			t.Errorf("a reader has %d rows: %v", len(rows), err)
		}
	}
	if jobs, faults := found(t, l.c.store, names[7], nil, 100), l.faults(names[7], 0); len(faults) != 50 || len(jobs) == 0 || !slices.Equal(l.job(3).Spec.ReadableBy, names) {
		t.Errorf("the reader lists %d jobs and %d faults", len(jobs), len(faults))
	}
	if size := len(l.Grid.Save()); size > 2<<20 {
		t.Errorf("the grid has %d bytes", size)
	}
}

func TestMembersHaveFaultsThroughTheirArray(t *testing.T) {
	const failures = grid.ListedFaults + 10
	const second, member = failures + 3, failures + 4
	l := newLab(t)
	l.array(new(reprisev1.JobSpec), slices.Repeat([]string{`{"fails":1}`}, failures)...)
	l.array(&reprisev1.JobSpec{After: []uint64{2}, AfterAny: true}, `{}`, `{}`)
	l.run(100)
	for range 2 {
		all, inherited := l.faults("ada", 0), l.faults("ada", member)
		if len(all) != failures || !slices.Equal(all[0].Heirs, []uint64{2, second}) || len(inherited) != grid.ListedFaults || !slices.Contains(inherited[0].Heirs, member) {
			t.Fatalf("of %d faults, the member has %d, and the last is %v", len(all), len(inherited), all[0])
		}
		first := all[failures-1]
		if got := found(t, l.c.store, "ada", []string{fmt.Sprint("fault = ", first.Id)}, 100); !slices.Equal(got, []uint64{member + 1, member, second, first.Affected[0].Job, 2}) {
			t.Errorf("a search for the first fault finds %v", got)
		}
		saveAll(t, l.c.store)
	}
}

func TestASearchByAnyOfAnArraysManyFaultsFindsItsLateDependents(t *testing.T) {
	const failures = grid.ListedFaults + 10
	const late, later = failures + 3, failures + 5
	l := newLab(t)
	l.array(new(reprisev1.JobSpec), append(slices.Repeat([]string{`{"fails":1}`}, failures-1), `{}`)...)
	l.run(100)
	for _, source := range []uint64{2, late} {
		l.array(&reprisev1.JobSpec{After: []uint64{source}, AfterAny: true}, `{}`)
		l.run(20)
	}
	l.array(new(reprisev1.JobSpec), `{}`)
	l.run(20)
	first := l.faults("ada", 0)[failures-2]
	for range 2 {
		got := found(t, l.c.store, "ada", []string{fmt.Sprint("fault = ", first.Id), "fault.reason = program_error"}, 100)
		if !slices.Equal(got, []uint64{later + 1, later, late + 1, late, first.Affected[0].Job, 2}) {
			t.Errorf("a search for the first fault finds %v", got)
		}
		saveAll(t, l.c.store)
	}
}

// leaving is the context of a caller who does something at the catalog's first read, and then leaves.
type leaving struct {
	context.Context //nolint:containedctx // It is one.
	first           func()
}

func (l leaving) Err() error {
	l.first()
	return context.Canceled
}

func TestAListHoldsNoLockAndEndsWithItsCaller(t *testing.T) {
	l := newLab(t)
	for _, query := range []*journalpb.Query{
		{Kind: &journalpb.Query_Faults{}}, {Kind: &journalpb.Query_Jobs{}}, {Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{Where: []string{"args.a"}}}},
	} {
		ctx := leaving{t.Context(), func() {
			if !l.c.mu.TryLock() {
				t.Fatalf("%v holds the lock", query)
			}
			l.c.mu.Unlock()
		}}
		if _, err := l.c.Query(ctx, query, 1); !errors.Is(err, context.Canceled) {
			t.Errorf("%v gave %v", query, err)
		}
	}
}

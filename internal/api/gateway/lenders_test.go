package gateway

import (
	"maps"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestOnlyAScriptWhoseOwnerMayReadAJobKeepsIt(t *testing.T) {
	jobs := map[uint64]*reprisev1.Job{}
	var live []*reprisev1.Job
	for id, reader := range map[uint64]string{1: "eve", 2: "bob", 3: grid.ProjectPrefix + "pays", 4: "bob", 5: grid.ProjectPrefix + "chem", 6: grid.ProjectPrefix + "bio"} {
		request, err := record.Submission(record.Manifest{Format: record.Version, Main: "main.py", Continues: id}, nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Spec.Project = "pays"
		jobs[id], jobs[10+id] = &reprisev1.Job{Id: id, Owner: "alice", Spec: &reprisev1.JobSpec{ReadableBy: []string{reader}}}, &reprisev1.Job{Id: 10 + id, Owner: "bob", Spec: request.Spec}
		live = append(live, jobs[10+id])
	}
	jobs[14].Spec.ArgsJson = `{"script":{"continues":4}}`
	lenders, err := lendersIn(func(query *journalpb.Query) (*journalpb.Answer, error) {
		if query.GetJobs() == nil {
			return &journalpb.Answer{Jobs: []*reprisev1.Job{jobs[query.GetJob()]}}, nil
		} else if query.GetJobs().Before == 0 {
			return &journalpb.Answer{Jobs: live}, nil
		}
		return new(journalpb.Answer), nil
	}, func(query *journalpb.Query) (*journalpb.Answer, error) {
		return &journalpb.Answer{Projects: map[string][]string{"alice": {"bio"}, "bob": {"chem"}}[query.Viewer]}, nil
	})
	if err != nil || !maps.Equal(lenders, map[uint64]bool{2: true, 3: true, 5: true}) {
		t.Errorf("got %v, %v", lenders, err)
	}
}

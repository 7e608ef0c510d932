package catalog

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

func TestARequestIDThatWasUsedInAGapDoesNotPassForNew(t *testing.T) {
	j, name := journaltest.New(1, 2), &journalpb.RequestName{Owner: "ada", RequestId: "once"}
	j.CheckpointEvery = 70_000 // By then the grid has forgotten the job.
	j.Run(10)
	j.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{Owner: name.Owner, RequestId: name.RequestId, Program: new(journalpb.Program)}}})
	j.Run(70_010)
	retry := &journalpb.Query{Kind: &journalpb.Query_RequestIds{RequestIds: &journalpb.RequestNames{Names: []*journalpb.RequestName{name}}}}
	whole, _ := run(t, disk.NewMem(1), &lane{Journal: j, end: j.Epoch()})
	if jobs := ask(t, whole, retry, j.Epoch()).Jobs; len(jobs) != 1 {
		t.Fatalf("without damage, it finds %v", jobs)
	}

	c, _ := run(t, disk.NewMem(1), &damagedLane{lane{Journal: j, end: j.Epoch()}, 5})
	ask(t, c, nil, j.Epoch())
	if answer, err := c.Query(t.Context(), retry, j.Epoch()); err == nil && len(answer.Jobs) == 0 {
		t.Error("the request id passes for new")
	} else if err != nil && !errors.Is(err, history.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestTheCheckpointAfterAShortGapTellsUsedRequestIDsFromNewOnes(t *testing.T) {
	j := journaltest.New(1, 2)
	j.CheckpointEvery = 50_000 // By then the grid has forgotten a large job, but not its request id.
	j.Run(10)
	large := &reprisev1.JobSpec{ArgsJson: strings.Repeat(" ", 1<<19)}
	for i := range 200 {
		j.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
			Owner: "ada", RequestId: fmt.Sprint(i), Program: new(journalpb.Program), Spec: large,
		}}})
		j.Run(1)
	}
	j.Run(50_000)
	byRequest := func(owner, id string) *journalpb.Query {
		return &journalpb.Query{Kind: &journalpb.Query_RequestIds{RequestIds: &journalpb.RequestNames{Names: []*journalpb.RequestName{{Owner: owner, RequestId: id}}}}}
	}
	// With the first epoch damaged, only the count of jobs shows that none is missing.
	for _, bad := range []model.Epoch{1, 5} {
		path := disk.NewMem(1)
		for range 2 {
			c, stop := run(t, path, &damagedLane{lane{Journal: j, end: j.Epoch()}, bad})
			if jobs := ask(t, c, byRequest("ada", "0"), j.Epoch()).Jobs; len(jobs) != 1 || jobs[0].Id != 1 {
				t.Errorf("a used request id has %v", jobs)
			}
			if _, err := c.Query(t.Context(), &journalpb.Query{Kind: &journalpb.Query_Job{Job: 1}}, j.Epoch()); !errors.Is(err, history.ErrDamaged) {
				t.Errorf("its job is not lost: %v", err)
			}
			if jobs := ask(t, c, byRequest("bob", "0"), j.Epoch()).Jobs; len(jobs) != 0 {
				t.Errorf("a new request id has %v", jobs)
			}
			stop()
		}
	}
}

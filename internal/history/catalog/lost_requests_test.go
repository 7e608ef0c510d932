package catalog

import (
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestARequestIDThatWasUsedInAGapDoesNotPassForNew(t *testing.T) {
	knownbug.Fails(t, `the request id passes for new`)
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

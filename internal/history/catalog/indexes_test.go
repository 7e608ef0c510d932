package catalog

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestIndexesFollowSharingAndKeepBulkAcrossRestarts(t *testing.T) {
	j, fs := busyJournal(t), disk.NewMem(1)
	args := `{"pad": "` + strings.Repeat("a", 20_000) + `"}`
	id, err := j.Submit("user1", "def main(args):\n    recv()\n    return args['pad']\n", &reprisev1.JobSpec{ArgsJson: args})
	if err != nil {
		t.Fatal(err)
	}
	j.Run(5)
	saved := j.Epoch()
	// Job 2 failed long before.
	j.Control(&journalpb.Control{Kind: &journalpb.Control_Share{Share: &journalpb.Share{Job: 2, With: []string{"latecomer"}}}})
	j.Send(id, 0, model.Item{})
	j.Run(20)
	for _, end := range []model.Epoch{saved, j.Epoch(), j.Epoch()} {
		c, stop := run(t, fs, &lane{Journal: j, end: end})
		job := ask(t, c, &journalpb.Query{Kind: &journalpb.Query_Job{Job: uint64(id)}}, end).Jobs[0]
		faults := ask(t, c, &journalpb.Query{Viewer: "latecomer", Kind: &journalpb.Query_Faults{}}, end).Faults
		if job.Spec.ArgsJson != args || job.ArgsOmitted || end > saved && (len(job.Result.GetJson()) != 20_002 || len(faults) != 1) {
			t.Errorf("at epoch %d, the arguments have %d bytes and the result %d, and the faults are %v", end, len(job.Spec.ArgsJson), len(job.Result.GetJson()), faults)
		}
		stop()
	}
}

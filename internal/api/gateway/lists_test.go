package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func TestListsLeaveOutBulkThatGetJobHas(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	args := fmt.Sprintf(`{"pad": %q}`, strings.Repeat("a", 500_000))
	request := &reprisev1.SubmitRequest{
		RequestId: "large", Source: "def main(args):\n    recv(kind='finish')\n    return args['pad'] * 8\n", Spec: &reprisev1.JobSpec{ArgsJson: args},
	}
	id := call(t, ada, client.API.Submit, request).Job.Id
	if live := must(ada.Job(t.Context(), id)); live.Spec.ArgsJson != args || live.ArgsOmitted || call(t, ada, client.API.Submit, request).Job.Id != id {
		t.Error("a live job has lost its arguments")
	}
	other := proto.CloneOf(request)
	other.Spec.ArgsJson = strings.Replace(args, "aa", "b", 1)
	refused(t, connect.CodeAlreadyExists, ada, client.API.Submit, other)

	if result := finished(t, ada, id); len(result) != 4_000_002 || must(ada.Job(t.Context(), id)).Spec.ArgsJson != args {
		t.Errorf("the result has %d bytes, or the arguments are lost", len(result))
	}
	listed := call(t, ada, client.API.ListJobs, &reprisev1.ListJobsRequest{})
	if job := listed.Jobs[0]; proto.Size(listed) > 1000 || !job.ArgsOmitted || !job.ResultOmitted || listed.NextBefore != 0 {
		t.Errorf("the list has %d bytes", proto.Size(listed))
	}
}

func TestAPageEndsAtItsBytes(t *testing.T) {
	c := startCluster(t)
	spec := &reprisev1.JobSpec{}
	for i := range maxNames {
		spec.Allow = append(spec.Allow, fmt.Sprintf("%0250d", i))
	}
	var want, got []uint64
	for range 20 {
		want = slices.Insert(want, 0, must(c.operator.Submit(t.Context(), &reprisev1.SubmitRequest{Source: echoProgram, Spec: spec})).Id)
	}
	for request := (&reprisev1.ListJobsRequest{LiveOnly: true}); ; {
		page := call(t, c.operator, client.API.ListJobs, request)
		if proto.Size(page) > 3<<20 {
			t.Fatalf("a page has %d bytes", proto.Size(page))
		}
		for _, job := range page.Jobs {
			got = append(got, job.Id)
		}
		if request = (&reprisev1.ListJobsRequest{Before: page.NextBefore}); page.NextBefore == 0 {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the pages have %v", got)
	}
}

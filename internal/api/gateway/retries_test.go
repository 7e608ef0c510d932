package gateway

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func TestARequestIDBelongsToItsContent(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	call(t, c.operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: &reprisev1.Quota{Project: "p", Members: []string{"ada"}, Allowance: durationpb.New(0)}})
	changed := func(change *reprisev1.JobSpec) *reprisev1.SubmitRequest {
		spec := &reprisev1.JobSpec{ArgsJson: `{"n": 1}`, SharedWith: []string{"cy", "bob"}}
		proto.Merge(spec, change)
		return &reprisev1.SubmitRequest{RequestId: "once", Source: echoProgram, Spec: spec}
	}
	job := call(t, ada, client.API.Submit, changed(nil)).Job
	call(t, ada, client.API.Share, &reprisev1.ShareRequest{Job: job.Id, With: []string{"di"}})
	for _, same := range []*reprisev1.JobSpec{nil, {Parts: 1}, {ArgsJson: "{\n\"n\":1}"}, {Project: "p"}} {
		if again := call(t, ada, client.API.Submit, changed(same)).Job; again.Id != job.Id {
			t.Errorf("with %v, the retry is job %d", same, again.Id)
		}
	}
	for field, other := range map[string]*reprisev1.JobSpec{
		"args_json": {ArgsJson: `{"n": 1.0}`}, "parts": {Parts: 2}, "seed": {Seed: 5}, "project": {Project: "q"},
		"links": {Links: []string{"x"}}, "shared_with": {SharedWith: []string{"eve"}},
	} {
		if text := refused(t, connect.CodeAlreadyExists, ada, client.API.Submit, changed(other)); !strings.Contains(text, field) {
			t.Errorf("%q does not name %s", text, field)
		}
	}
}

func setAdasProject(t *testing.T, c *testCluster, project string, remove bool) {
	quota := &reprisev1.Quota{Project: project, Members: []string{"ada"}, Allowance: durationpb.New(time.Hour)}
	call(t, c.operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota, Remove: remove})
}

func TestAJobCanBeContinuedAfterItsProjectIsRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	setAdasProject(t, c, "usual", false)
	setAdasProject(t, c, "withdrawn", false)
	job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{Project: "withdrawn"}}))
	goOn := func(id, payer string) {
		got, err := ada.Continue(t.Context(), &reprisev1.ContinueRequest{RequestId: id, Rerun: &reprisev1.RerunRequest{Job: job.Id, Source: echoProgram}}, nil)
		if next := got.GetJob(); err != nil || next.State != reprisev1.JobState_JOB_STATE_RUNNING || next.Spec.Project != payer {
			t.Errorf("the request %q should run and pay from %q, and got %v, %v", id, payer, next, err)
		}
	}
	goOn("before", "withdrawn")
	setAdasProject(t, c, "withdrawn", true)
	goOn("after", "usual")
	goOn("before", "withdrawn")
	setAdasProject(t, c, "withdrawn", false)
	goOn("after", "usual")
}

func TestARetryReturnsAJobWhosePayerHasChanged(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	setAdasProject(t, c, "p", false)
	const source = "def main(args):\n    recv()\n    book('quantum', 1.0)\n"
	request := &reprisev1.SubmitRequest{RequestId: "once", Source: source, Spec: &reprisev1.JobSpec{Project: "p"}}
	job := call(t, ada, client.API.Submit, request).Job
	setAdasProject(t, c, "q", false)
	setAdasProject(t, c, "p", true)
	call(t, ada, client.API.Send, &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{Job: job.Id, Seq: 1}}})
	must(ada.Wait(t.Context(), job.Id))
	if again := call(t, ada, client.API.Submit, request).Job; again.Id != job.Id {
		t.Errorf("the retry of job %d is job %d", job.Id, again.Id)
	}
	request.Spec.Project = "r"
	refused(t, connect.CodeAlreadyExists, ada, client.API.Submit, request)
}

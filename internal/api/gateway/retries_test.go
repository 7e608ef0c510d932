package gateway

import (
	"strings"
	"testing"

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

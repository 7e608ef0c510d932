package gateway

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestASpecThatTheRulesCannotReadStartsNoJob(t *testing.T) {
	t.Parallel()
	c := startClusterUnder(t, 1)
	ada, _ := c.researcher("ada")
	later := new(reprisev1.JobSpec)
	later.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	apart := &reprisev1.SubmitRequest{RequestId: "once", Source: echoProgram, Spec: &reprisev1.JobSpec{NoFreedTime: true}}
	unknown := refused(t, connect.CodeInvalidArgument, ada, client.API.Submit, &reprisev1.SubmitRequest{Source: echoProgram, Spec: later})
	early := refused(t, connect.CodeFailedPrecondition, ada, client.API.Submit, apart)
	if jobs := call(t, ada, client.API.ListJobs, &reprisev1.ListJobsRequest{}).Jobs; len(jobs) > 0 || !strings.Contains(unknown, "999") || !strings.Contains(early, "no_freed_time") {
		t.Fatalf("%q, %q, and the jobs %v", unknown, early, jobs)
	}

	// An earlier release saved such a submission. Its retry finds the job.
	p := must(c.gateways[0].programs.compile(t.Context(), rules.Set{}, "main.star", echoProgram))
	in := model.Input{Kind: model.KindControl, Source: model.SourceOf(c.gateways[0].node.ID(), 0), Body: model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Submit{
		Submit: &journalpb.Submit{Owner: "ada", RequestId: "once", Spec: apart.Spec, Program: p.code, ProgramHash: p.hash},
	}})}
	must(c.gateways[0].uplink.SaveControls(t.Context(), in.Append(nil), false))
	if again := call(t, ada, client.API.Submit, apart).Job; again.Id != 1 {
		t.Errorf("the retry is %v", again)
	}
}

// checkKnownFields would have to look inside one.
func TestASpecHoldsNoOtherMessage(t *testing.T) {
	fields := new(reprisev1.JobSpec).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if fields.Get(i).Message() != nil {
			t.Errorf("%s is a message", fields.Get(i).Name())
		}
	}
}

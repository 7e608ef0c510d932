package gateway

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

func TestASpecWithAnUnknownFieldStartsNoJob(t *testing.T) {
	t.Parallel()
	ada, _ := startCluster(t).researcher("ada")
	later := new(reprisev1.JobSpec)
	later.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	unknown := refused(t, connect.CodeInvalidArgument, ada, client.API.Submit, &reprisev1.SubmitRequest{Source: echoProgram, Spec: later})
	if jobs := call(t, ada, client.API.ListJobs, &reprisev1.ListJobsRequest{}).Jobs; len(jobs) > 0 || !strings.Contains(unknown, "999") {
		t.Fatalf("%q, and the jobs %v", unknown, jobs)
	}
}

// The first release saved such a spec, and its job lacks the field. A retry must still match that job.
func TestARetryIsComparedAsTheRulesOfItsJobReadIt(t *testing.T) {
	spec := &reprisev1.JobSpec{Name: "apart", NoFreedTime: true}
	if first := specUnder(rules.Set{}, spec); first.NoFreedTime || first.Name != "apart" {
		t.Errorf("the first rules read %v", first)
	}
	if !specUnder(rules.Latest(), spec).NoFreedTime {
		t.Error("the latest rules lose a field")
	}
}

func TestUnknownFieldsAreRefusedInEveryMessageOfASpec(t *testing.T) {
	spec := new(reprisev1.JobSpec)
	var try func(protoreflect.Message)
	try = func(m protoreflect.Message) {
		if m.SetUnknown([]byte{0xf8, 0x7f, 0}); checkKnownFields(spec) == nil {
			t.Errorf("one in %s passes", m.Descriptor().Name())
		}
		m.SetUnknown(nil)
		for i := range m.Descriptor().Fields().Len() {
			if field := m.Descriptor().Fields().Get(i); field.Message() != nil && !field.IsMap() { // A map's entries keep no unknown field.
				try(m.Mutable(field).Message())
			}
		}
	}
	try(spec.ProtoReflect())
}

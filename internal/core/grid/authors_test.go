package grid_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestEveryKindOfControlInputIsLoggedWithItsAuthor(t *testing.T) {
	author := &reprisev1.Author{User: "olga", Operator: true, ActingFor: "ada"}
	kinds := new(journalpb.Control).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		kind, input, d := kinds.Get(i), &journalpb.Control{Author: author}, newDriver()
		input.ProtoReflect().Set(kind, input.ProtoReflect().NewField(kind))
		d.apply(control(journalSource, input))
		records, err := record.Decode(d.seal(ms).Records)
		must(t, err)
		if len(records) == 0 || !proto.Equal(records[0].GetAct().GetAuthor(), author) {
			t.Errorf("%s is logged as %v", kind.Name(), records)
		}
	}
}

func TestAJobThatRunsThroughTheUpgradeListsItsServices(t *testing.T) {
	d := newDriver()
	d.semantics = 3
	d.change(t, submit("ada", "", program, &reprisev1.JobSpec{Serves: "s"}), submit("ada", "", program, &reprisev1.JobSpec{Links: []string{"s"}}))
	d.semantics, d.overlap = 0, t
	d.change(t)
	if job := d.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: 2}}).Jobs[0]; len(job.Services) != 1 || job.Services[0] != 1 {
		t.Error(job)
	}
}

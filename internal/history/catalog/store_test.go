package catalog

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestAFaultThatGrowsBetweenSavesIsIndexedWhole(t *testing.T) {
	s, err := openStore(disk.NewMem(1))
	if err != nil {
		t.Fatal(err)
	}
	fault, owners := &reprisev1.Fault{Id: 5}, []string{"a", "b", "c", "d", "e", "f"}
	ask := func(query *journalpb.Query) *journalpb.Answer {
		answer := new(journalpb.Answer)
		(&view{store: s}).answer(query, answer)
		return answer
	}
	for i, owner := range owners {
		id := uint64(i + 1)
		switch i % 3 {
		case 0:
			fault.Affected = append(fault.Affected, &reprisev1.Affected{Job: id})
		case 1:
			fault.Joined = append(fault.Joined, id)
		default:
			fault.Heirs = append(fault.Heirs, id)
		}
		s.faults[fault.Id] = fault
		s.noteJob(&reprisev1.Job{Id: id, Owner: owner, RequestId: "r"})
		if jobs := ask(&journalpb.Query{Kind: &journalpb.Query_RequestIds{RequestIds: &journalpb.RequestNames{Names: []*journalpb.RequestName{{Owner: owner, RequestId: "r"}, {Owner: owner, RequestId: "unused"}}}}}).Jobs; len(jobs) != 1 || jobs[0].Id != id {
			t.Errorf("before the save, the request of %s finds %v", owner, jobs)
		}
		if err := s.save(model.Seal{Epoch: model.Epoch(id)}); err != nil {
			t.Fatal(err)
		}
		s.forgetSaved()
	}
	for _, owner := range owners {
		if faults := ask(&journalpb.Query{Viewer: owner, Kind: &journalpb.Query_Faults{}}).Faults; len(faults) != 1 {
			t.Errorf("%s sees %v", owner, faults)
		}
	}
}

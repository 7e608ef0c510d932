package agreement

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestARunThatWasExcusedIsNoWitness(t *testing.T) {
	s := New(0)
	for node := range model.NodeID(2) {
		s.Run(node+1, uint64(node+1), 0).Add(0, 10, nil)
	}
	s.Compare(2)
	s.Age(100, 10)
	s.Run(3, 3, 0).Add(0, 10, []model.CellDigest{{Epoch: 5, Cell: 1}})
	if losses := s.Compare(2); len(losses) > 0 {
		t.Fatalf("the late run was compared after all: %v", losses)
	}
	if got := s.Witnesses(5, 5, 1); len(got) != 2 || got[0].Node == 3 || got[1].Node == 3 {
		t.Errorf("want the two that agreed, got %v", got)
	}
	if got := s.Past(5, 0); len(got) != 1 || got[0].Node != 3 || len(s.Witnesses(5, 5, 0)) > 0 {
		t.Errorf("with those two silent, want the late one, and not as a witness; got %v", got)
	}
}

func TestANewLeaderAsksNoWrongCopy(t *testing.T) {
	s := New(10)
	s.Run(1, 1, 0).Add(0, 10, nil)
	s.Run(2, 2, 0).Add(0, 10, []model.CellDigest{{Epoch: 5, Cell: 1}})
	if s.Compare(2); len(s.Witnesses(5, 5, 1)) == 2 {
		t.Error("two copies differ in a verified epoch, and the wrong copy is a witness of it")
	}
}

package agreement

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// report has a node report one digest for each epoch through that one. That of wrongAt differs by node.
func report(s *Shard, node model.NodeID, through, wrongAt model.Epoch) []Loss {
	var digests []model.CellDigest
	for epoch := model.Epoch(1); epoch <= through; epoch++ {
		d := model.CellDigest{Epoch: epoch, Cell: 7}
		if epoch == wrongAt {
			d.Digest[0] = byte(node)
		}
		digests = append(digests, d)
	}
	s.Run(node, uint64(node), 0).Add(0, through, digests)
	return s.Compare(2)
}

func TestOneRunAgreesWithNobody(t *testing.T) {
	s := New(0)
	report(s, 1, 9, 0)
	s.Run(1, 99, 0).Add(0, 9, nil)
	if s.Compare(2); s.Agreed != 0 {
		t.Errorf("two sessions on one node agreed through epoch %d", s.Agreed)
	}
}

func TestAThirdRunDecides(t *testing.T) {
	s := New(0)
	report(s, 1, 9, 5)
	if losses := report(s, 2, 8, 0); len(losses) > 0 || s.Agreed != 4 || s.Disputed == nil || s.Disputed.Epoch != 5 {
		t.Fatalf("after two runs: losses %v, agreed %d, disputed %v", losses, s.Agreed, s.Disputed)
	}
	losses := report(s, 3, 9, 0)
	if !slices.Equal(losses, []Loss{{Node: 1, Session: 1, Epoch: 5, Cell: 7}}) || s.Agreed != 8 || s.Disputed != nil {
		t.Fatalf("after three: losses %v, agreed %d, disputed %v", losses, s.Agreed, s.Disputed)
	}
	if again := report(s, 1, 12, 0); len(again) > 0 || s.Agreed != 8 {
		t.Errorf("the loser still counts: losses %v, agreed %d", again, s.Agreed)
	}
}

func TestALateRunIsComparedToo(t *testing.T) {
	s := New(0)
	report(s, 3, 1, 0)
	report(s, 1, 9, 0)
	report(s, 2, 9, 0)
	s.Age(10, 9)
	if losses := report(s, 3, 6, 4); len(losses) != 1 || losses[0].Node != 3 || losses[0].Epoch != 4 {
		t.Errorf("losses are %v", losses)
	}
}

func TestAMissingBlockIsADifference(t *testing.T) {
	s := New(0)
	report(s, 1, 3, 0)
	s.Run(2, 2, 0).Add(0, 3, []model.CellDigest{{Epoch: 1, Cell: 7}, {Epoch: 3, Cell: 7}})
	if s.Compare(2); s.Agreed != 1 || s.Disputed == nil || s.Disputed.Epoch != 2 {
		t.Errorf("agreed %d, disputed %v", s.Agreed, s.Disputed)
	}
}

package agreement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// digestsOf returns one digest for each epoch through that one. That of wrongAt differs by node.
func digestsOf(node model.NodeID, through, wrongAt model.Epoch) (digests []model.CellDigest) {
	for epoch := model.Epoch(1); epoch <= through; epoch++ {
		d := model.CellDigest{Epoch: epoch, Cell: 7}
		if epoch == wrongAt {
			d.Digest[0] = byte(node)
		}
		digests = append(digests, d)
	}
	return digests
}

func report(s *Shard, node model.NodeID, through, wrongAt model.Epoch) []Loss {
	s.Run(node, uint64(node), 0).Add(0, through, digestsOf(node, through, wrongAt))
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

func TestTwoRunsThatDifferStartAgainInTurnUntilOneHasLost(t *testing.T) {
	for wrong := model.NodeID(1); wrong <= 2; wrong++ {
		s := New(0)
		report(s, 1, 9, map[model.NodeID]model.Epoch{wrong: 5}[1])
		report(s, 2, 9, map[model.NodeID]model.Epoch{wrong: 5}[2])
		var losses []Loss
		for tick := range uint64(4 * tieTicks) {
			for node := model.NodeID(1); node <= 2; node++ {
				if run := s.Find(node); run != nil && s.Run(node, run.Session, 0).Again {
					s.Run(node, 100+tick, 0).Add(0, 9, digestsOf(node, 9, 0))
				}
			}
			losses = append(losses, s.Compare(2)...)
			s.Age(100, 0)
		}
		if !slices.Equal(losses, []Loss{{Node: wrong, Session: uint64(wrong), Epoch: 5, Cell: 7}}) || s.Agreed != 9 {
			t.Errorf("with node %d wrong: losses %v, agreed %d", wrong, losses, s.Agreed)
		}
	}
}

func TestARunThatStartsAgainCannotSecondItself(t *testing.T) {
	s := New(0)
	for range tieTicks {
		report(s, 1, 9, 5)
		report(s, 2, 9, 0)
		s.Age(100, 0)
	}
	again := s.Find(1).Again
	s.Run(1, 99, 0).Add(0, 9, digestsOf(1, 9, 5))
	if losses := s.Compare(2); !again || len(losses) > 0 || s.Agreed != 4 {
		t.Errorf("told to start again: %t; losses %v, agreed %d", again, losses, s.Agreed)
	}
}

// One run's digests have any epochs, in any order. It reports first, or second.
func TestDigestsOutOfOrderAreNeverAgreed(t *testing.T) {
	right := digestsOf(0, 9, 0)
	for seed := range uint64(2000) {
		random, wrong := rand.New(rand.NewPCG(seed, 0)), slices.Clone(right)
		for range 1 + random.IntN(3) {
			d := &wrong[random.IntN(len(wrong))]
			d.Epoch, d.Digest[0] = model.Epoch(random.IntN(12)), 1
		}
		s, bad := New(0), model.NodeID(1+seed%2)
		var losses []Loss
		for node := model.NodeID(1); node <= 3; node++ {
			s.Run(node, uint64(node), 0).Add(0, 9, map[bool][]model.CellDigest{false: right, true: wrong}[node == bad])
			losses = append(losses, s.Compare(2)...)
		}
		if s.Agreed != 9 || !slices.Equal(s.Between(0, 9), right) || len(losses) != 1 || losses[0].Node != bad || losses[0].Epoch-1 >= 9 {
			t.Fatalf("seed %d: agreed through epoch %d, and losses %v", seed, s.Agreed, losses)
		}
		if got := Match([]Stretch{{0, 9, wrong}, {0, 9, right}}); got.Through >= 9 || !slices.Equal(got.Digests, right[:got.Through]) {
			t.Fatalf("seed %d: one cell's progress is agreed through epoch %d", seed, got.Through)
		}
	}
}

// The first to start again never comes back, or only long after its old run is forgotten.
func TestATieEndsThoughARunIsDeadOrSlowToLoad(t *testing.T) {
	const forget, loadTicks = 100, 300
	for wrong := model.NodeID(1); wrong <= 2; wrong++ {
		for _, dies := range []bool{false, true} {
			s, nodes, backAt := New(0), []model.NodeID{1, 2}, map[model.NodeID]uint64{}
			report(s, 9, 2, 0) // This third run is dead from the start.
			report(s, 1, 9, map[model.NodeID]model.Epoch{wrong: 5}[1])
			report(s, 2, 9, map[model.NodeID]model.Epoch{wrong: 5}[2])
			for tick := uint64(1); tick < 2*loadTicks+forget; tick++ {
				for i, node := range nodes {
					switch run := s.Find(node); {
					case tick == backAt[node]:
						s.Run(node, 100+tick, 0).Add(0, 9, digestsOf(node, 9, 0))
					case tick > backAt[node] && run != nil && s.Run(node, run.Session, 0).Again:
						if dies && len(backAt) == 0 {
							nodes[i] = 3
						}
						backAt[nodes[i]] = tick + loadTicks
					}
				}
				if losses := s.Compare(2); len(losses) > 0 && losses[0].Node != wrong {
					t.Errorf("with node %d wrong: losses %v", wrong, losses)
				}
				s.Age(forget, 0)
			}
			if !slices.Equal(s.Between(0, 9), digestsOf(0, 9, 0)) {
				t.Errorf("with node %d wrong, and a death: %t, agreed through %d", wrong, dies, s.Agreed)
			}
		}
	}
}

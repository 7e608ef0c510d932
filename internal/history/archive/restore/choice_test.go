package restore

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// partiesOn starts a node on each folder. Their names are their addresses.
func partiesOn(t *testing.T, folders ...*disk.Mem) (all []*Recovery) {
	for i, files := range folders {
		r := partyOn(t, i+1, files)
		r.Peer = func(address string) historypbconnect.RecoveryServiceClient {
			node, err := model.ParseNode(address)
			check(t, err)
			return all[node.Number()-1].Service()
		}
		all = append(all, r)
	}
	return all
}

// planBy has the first node make a plan and carry it out.
func planBy(t *testing.T, all []*Recovery) error {
	for _, r := range all {
		if done, err := r.Step(t.Context()); done || err != nil {
			t.Fatalf("%s goes on without a plan: %v", r.Node, err)
		}
	}
	done, err := all[0].Step(t.Context())
	if !done && err == nil {
		t.Fatal(all[0].Waiting())
	}
	return err
}

func TestOnlyTheOperatorChoosesBetweenLineages(t *testing.T) {
	for _, chosen := range []string{"", "a", "b", "mistyped"} {
		all := partiesOn(t, folderOf(t, 1, "a", 0, 1, 2), folderOf(t, 2, "b", 0, 1, 2), disk.NewMem(3))
		all[2].own.Chosen = chosen
		err := planBy(t, all)
		if len(chosen) != 1 {
			if err == nil || !strings.Contains(err.Error(), "--lineage") || all[0].Cluster.Lineage() != "a" {
				t.Errorf("with %q: %v", chosen, err)
			}
			continue
		}
		check(t, err)
		for _, r := range all[1:] {
			if done, err := r.Step(t.Context()); !done || r.Cluster.Lineage() != all[0].own.Plan.Lineage || r.own.Plan.Parent != chosen {
				t.Errorf("with %q, %s is of %q: %v", chosen, r.Node, r.Cluster.Lineage(), err)
			}
		}
		for i, had := range []string{"a", "b"} {
			if aside, _ := all[i].FS.List("wal-before-recovery-" + all[i].Cluster.Lineage()); (len(aside) == 0) != (had == chosen) {
				t.Errorf("with %q, the node of %q has set aside %q", chosen, had, aside)
			}
		}
	}
}

func TestARecoveryThatBrokeOffIsRepeatedWithEveryLog(t *testing.T) {
	folders := []*disk.Mem{folderOf(t, 1, "a", 0), folderOf(t, 2, "a", 1, 2), disk.NewMem(3)}
	check(t, planBy(t, partiesOn(t, folders...)))
	all := partiesOn(t, folders...)
	_, err := all[1].Step(t.Context())
	check(t, err)
	check(t, planBy(t, all))
	for lane, planned := range all[0].own.Plan.Lanes {
		if planned.Kept.GetIndex() < 2 {
			t.Errorf("lane %d keeps only %v", lane, planned.Kept)
		}
	}
}

func TestEveryNodeMustRewindOrNone(t *testing.T) {
	for odd := range 3 {
		all := partiesOn(t, folderOf(t, 1, "a", 0, 1, 2), folderOf(t, 2, "a", 0, 1, 2), disk.NewMem(3))
		all[odd].Rewind, all[odd].own.Rewind = true, true
		if err := planBy(t, all); err == nil || !strings.Contains(err.Error(), "--rewind") || all[0].Cluster.Lineage() != "a" {
			t.Errorf("with the flag on %s alone: %v", all[odd].Node, err)
		}
	}
}

func TestAnEmptyReplicaIsHeldToThePlansLastEntry(t *testing.T) {
	all := partiesOn(t, folderOf(t, 1, "a", 0, 1, 2), disk.NewMem(2), disk.NewMem(3))
	check(t, planBy(t, all))
	_, err := all[1].Step(t.Context())
	check(t, err)
	kept := partyOn(t, 1, all[0].FS).own.Lanes
	for lane := range uint32(3) {
		if floor, last := all[1].Resumed()[model.LaneID(lane)], kept[lane].Last; floor.Term != last.Term || floor.Index != last.Index {
			t.Errorf("lane %d ends with %v, and the empty replica is held to %+v", lane, last, floor)
		}
	}
}

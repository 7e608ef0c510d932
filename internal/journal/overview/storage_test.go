package overview_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/journal/overview"
)

func TestALaneIsBehindOnlyIfNoReplicaHasFoundItInTheArchive(t *testing.T) {
	node := func(name string, syncMs uint32, lags ...uint64) *reprisev1.NodeStatus {
		n := &reprisev1.NodeStatus{Node: name, Up: true, SyncMs: syncMs}
		for lane, lag := range lags {
			n.Replicas = append(n.Replicas, &reprisev1.LocalReplica{Lane: uint32(lane), ArchiveLagSeconds: &lag})
		}
		return n
	}
	status := &reprisev1.GetClusterResponse{CutOff: true, Nodes: []*reprisev1.NodeStatus{node("journal-1", 3, 5, 25), node("journal-2", 150, 900, 500)}}
	// One that has just started cannot tell.
	status.Nodes = append(status.Nodes, &reprisev1.NodeStatus{Node: "journal-3", Up: true, Replicas: []*reprisev1.LocalReplica{{Lane: 1}}})
	overview.Add(status)
	want := []string{
		"the log's writes take over 100 ms on journal-2, which delays inputs; check those disks",
	}
	if !slices.Equal(status.Warnings, want) {
		t.Errorf("the warnings are %q", status.Warnings)
	}
	if len(status.Problems) != 1 || !strings.HasPrefix(status.Problems[0], "the archive is up to 25s behind in lane 1, and a restore would lose that much") {
		t.Errorf("the problems are %q", status.Problems)
	}
}

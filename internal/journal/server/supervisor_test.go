package server

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestATopologyCountsAsSavedOnceTheDiskHasTakenIt(t *testing.T) {
	self, files := actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.PortMain}, disk.NewMem(1)
	open := func() *Node {
		n, err := Open(Config{ID: self.Node, Disk: files, Topology: &journalpb.Topology{Version: 1}})
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	n := open()
	s := n.Start(actortest.NewEnv(self))
	files.SetCapacity(1)
	other := []uint32{uint32(self.Node + 1)}
	s.Receive(self, &journalpb.Topology{Version: 2, Nodes: []*journalpb.JournalNode{{Id: uint32(self.Node)}}, Lanes: []*journalpb.LaneConfig{{Replicas: other, Founders: other}}})
	if n.Topology().Version != 2 || n.SavedVersion() != 0 {
		t.Errorf("on a full disk, it knows version %d, and claims to have saved %d", n.Topology().Version, n.SavedVersion())
	}
	files.SetCapacity(1 << 30)
	s.Receive(self, tick{})
	if now, restarted := n.SavedVersion(), open().SavedVersion(); now != 2 || restarted != 2 {
		t.Errorf("with room again, it has saved version %d, and a restart finds %d", now, restarted)
	}
}

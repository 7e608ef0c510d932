package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// watchEpochs returns the latest epoch whose marker has been fed to a worker so far.
func watchEpochs(net *simnet.Sim) *model.Epoch {
	latest := new(model.Epoch)
	net.Filter = func(_, _ actor.Addr, msg any) bool {
		if feed, ok := msg.(*meshpb.Feed); ok {
			for in := range inputsOf(feed) {
				if marker, err := in.Seal(); in.Kind == model.KindMarker && err == nil {
					*latest = max(*latest, marker.Epoch)
				}
			}
		}
		return true
	}
	return latest
}

func TestAMajorityRestartsBesideWhicheverWorkersRun(t *testing.T) {
	journal := func(number int) model.NodeID { return model.NodeOf(model.Journal, number) }
	for name, c := range map[string]struct {
		first, last, lost, perRack int
	}{
		"the first names never ran":   {first: 6, last: 8},
		"the first share a lost rack": {first: 1, last: 12, lost: 4, perRack: 4},
	} {
		t.Run(name, func(t *testing.T) {
			net := simnet.New(1)
			topology, epoch := addJournalNodes(t, net, 3, 1), watchEpochs(net)
			for number := c.first; number <= c.last; number++ {
				zone := ""
				if c.perRack > 0 {
					zone = fmt.Sprint("rack-", (number-1)/c.perRack)
				}
				addWorker(net, topology, number, zone)
			}
			net.Run(6 * time.Second)
			net.Node(journal(1)).Crash()
			for number := 1; number <= c.lost; number++ {
				net.Node(model.NodeOf(model.Worker, number)).Crash()
			}
			net.Run(5 * time.Second)

			serves := func() bool {
				before := *epoch
				return before > 0 && net.RunUntil(15*time.Second, func() bool { return *epoch > before+5 })
			}
			restarted := []model.NodeID{journal(2), journal(3)}
			restart := func() {
				for _, id := range restarted {
					net.Node(id).Crash()
				}
				net.Run(2 * time.Second)
				for _, id := range restarted {
					net.Node(id).Start()
				}
			}
			if restart(); !serves() {
				t.Fatal("two replicas of three do not serve, though the third had long been absent")
			}

			for number := c.first + c.lost; number <= c.last; number++ {
				restarted = append(restarted, model.NodeOf(model.Worker, number))
			}
			if restart(); serves() {
				t.Fatal("they believe witnesses that have restarted too")
			}
			for _, id := range restarted[:2] {
				net.Node(id).Post(actor.Addr{Node: id, Port: actor.PortMain}, &meshpb.NodesLost{Nodes: []uint32{uint32(journal(1))}})
			}
			if !serves() {
				t.Error("they do not serve on an operator's word")
			}
		})
	}
}

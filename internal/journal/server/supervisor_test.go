package server

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func TestANodeThatMissedARecoveryStopsIfItHoldsALaneThatWasGivenUp(t *testing.T) {
	const recovery = 1<<32 | 1
	self, peer := model.NodeOf(model.Journal, 1), model.NodeOf(model.Journal, 2)
	before := lane.FirstTopology([]*journalpb.JournalNode{{Id: uint32(self)}, {Id: uint32(peer)}}, 2, 2, rules.Latest())
	for name, test := range map[string]struct {
		// term is that of the node's only entry in lane 2, if it has one.
		term              uint64
		addedAgain, stops bool
	}{
		"it runs the lane, and has no entry": {},
		"the lane is gone":                   {term: 3, stops: true},
		"the lane has been added again":      {term: 3, addedAgain: true, stops: true},
		"its entry is of the new lane":       {term: recovery + 1, addedAgain: true},
		"it has yet to hear of the new lane": {term: recovery + 1},
	} {
		t.Run(name, func(t *testing.T) {
			after := proto.CloneOf(before)
			after.Version++
			after.Lanes[model.ControlLane].Recoveries = []*journalpb.Kept{{Term: recovery, Index: 9}}
			if after.Lanes[2].Recoveries = []*journalpb.Kept{{Term: recovery}}; !test.addedAgain {
				after.Lanes = after.Lanes[:2]
			}
			w := simnet.New(1)
			w.Add(self, func(n *simnet.Node) {
				node, err := Open(Config{ID: self, Topology: before, Disk: n.Disk()})
				if err == nil && test.term > 0 {
					err = node.Log().Seed(&wal.Write{Lane: 2, Entries: []wal.Entry{{Index: 1, Term: test.term}}, State: &wal.State{Term: test.term}})
				}
				if err != nil {
					t.Fatal(err)
				}
				n.Spawn(actor.PortMain, node.Start)
			})
			w.Add(peer, func(n *simnet.Node) {
				n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
					return simnet.Func(func(actor.Addr, any) { env.Send(actor.Addr{Node: self, Port: actor.PortMain}, after) })
				})
			})
			w.Run(20 * tickEvery)
			if saved, _ := LoadTopology(w.Node(self).Disk()); !test.stops && saved.GetVersion() != after.Version {
				t.Errorf("it has the topology %v", saved)
			}
			if err := w.Node(self).Err(); test.stops != (err != nil) || test.stops && !strings.Contains(err.Error(), "start the node with an empty one") {
				t.Errorf("its error: %v", err)
			}
		})
	}
}

func TestANodeOfARecoveryThatWasRepeatedWithoutItStops(t *testing.T) {
	self, peer := model.NodeOf(model.Journal, 1), model.NodeOf(model.Journal, 2)
	first, second := &journalpb.Kept{Term: 1<<32 | 1, Index: 1, Number: 100}, &journalpb.Kept{Term: 1<<32 | 1, Index: 1, Number: 200}
	for name, test := range map[string]struct {
		recoveries   []*journalpb.Kept
		holds, stops bool
	}{
		"the second knows of the first": {[]*journalpb.Kept{first, second}, true, false},
		"it does not":                   {[]*journalpb.Kept{second}, true, true},
		"the node holds no entry":       {[]*journalpb.Kept{second}, false, false},
	} {
		before := lane.FirstTopology([]*journalpb.JournalNode{{Id: uint32(self)}, {Id: uint32(peer)}}, 1, 2, rules.Latest())
		after := proto.CloneOf(before)
		before.Version, before.Lanes[model.ControlLane].Recoveries = first.Number, []*journalpb.Kept{first}
		after.Version, after.Lanes[model.ControlLane].Recoveries = second.Number, test.recoveries
		w := simnet.New(1)
		w.Add(self, func(n *simnet.Node) {
			node, err := Open(Config{ID: self, Topology: before, Disk: n.Disk()})
			if err == nil && test.holds {
				err = node.Log().Seed(&wal.Write{Lane: 1, Entries: []wal.Entry{{Index: 1, Term: first.Term}}, State: &wal.State{Term: first.Term}})
			}
			if err != nil {
				t.Fatal(err)
			}
			n.Spawn(actor.PortMain, node.Start)
		})
		w.Add(peer, func(n *simnet.Node) {
			n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
				return simnet.Func(func(actor.Addr, any) { env.Send(actor.Addr{Node: self, Port: actor.PortMain}, after) })
			})
		})
		w.Run(20 * tickEvery)
		saved, _ := LoadTopology(w.Node(self).Disk())
		if err := w.Node(self).Err(); test.stops != (err != nil) || test.stops == (saved.GetVersion() == after.Version) {
			t.Errorf("%s: it has saved topology %d, and its error is %v", name, saved.GetVersion(), err)
		}
	}
}

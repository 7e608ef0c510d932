package uplink

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func journalNodes(count int) *journalpb.Topology {
	t := &journalpb.Topology{}
	for number := 1; number <= count; number++ {
		t.Nodes = append(t.Nodes, &journalpb.JournalNode{Id: uint32(model.NodeOf(model.Journal, number))})
	}
	t.Lanes = []*journalpb.LaneConfig{{Replicas: []uint32{t.Nodes[0].Id, t.Nodes[1].Id, t.Nodes[2].Id}}}
	return t
}

func TestNobodyFeedsMoreThanAFewGateways(t *testing.T) {
	topology, children := journalNodes(1000), map[actor.Addr]int{}
	for i, node := range topology.Nodes {
		id := model.NodeID(node.Id)
		source := sourceOf(topology, id)
		children[source]++
		if host := i < 3; host != (source.Port == actor.PortGrid) || host != (source.Node == id) || source.Node > id || children[source] > treeFanout {
			t.Fatalf("%s is child %d of %v", id, children[source], source)
		}
	}
}

// testTree is twenty gateways and the three grid hosts that feed them. Messages take no time.
type testTree struct {
	carriers map[model.NodeID]*carrier
	// Each host passes on the epochs that are older than its lag.
	lags   [3]time.Duration
	passed [3]int
	seals  []*meshpb.GridUpdate
	down   model.NodeID
	// sent counts the updates with jobs that have gone from node to node.
	sent int
}

// addressing keeps each message with its address.
type addressing struct {
	*actortest.Env
	sent []addressed
}

type addressed struct {
	to  actor.Addr
	msg any
}

func (e *addressing) Send(to actor.Addr, msg any) { e.sent = append(e.sent, addressed{to, msg}) }

// After is for timers that are far shorter than a seal.
func (e *addressing) After(_ time.Duration, msg any) { e.Send(e.Self(), msg) }

func journalNode(number int) model.NodeID { return model.NodeOf(model.Journal, number) }

func newTestTree() *testTree {
	tree := &testTree{carriers: map[model.NodeID]*carrier{}}
	for number := 1; number <= 20; number++ {
		env := &addressing{Env: actortest.NewEnv(actor.Addr{Node: journalNode(number), Port: actor.PortGateway})}
		tree.carriers[journalNode(number)] = &carrier{uplink: &Uplink{Jobs: newFeed(func() {})}, env: env, router: producer.NewRouter(env, journalNodes(20))}
	}
	return tree
}

const sealGap = renewEvery / 5

// run returns how many updates were sent for each epoch.
func (tree *testTree) run(d time.Duration) float64 {
	tree.sent = 0
	for range d / sealGap {
		time.Sleep(sealGap)
		for _, c := range tree.carriers {
			c.env.(*addressing).Clock += sealGap
		}
		now, last := tree.carriers[journalNode(1)].env.Now(), uint64(len(tree.seals))
		tree.seals = append(tree.seals, &meshpb.GridUpdate{Since: last, Epoch: last + 1, Time: int64(now), Jobs: []*reprisev1.Job{{Id: last + 1}}})
		for i := range tree.lags {
			host := actor.Addr{Node: journalNode(i + 1), Port: actor.PortGrid}
			for ; tree.passed[i] < len(tree.seals) && time.Duration(int64(now)-tree.seals[tree.passed[i]].Time) >= tree.lags[i]; tree.passed[i]++ {
				tree.carriers[host.Node].takeUpdate(host, tree.seals[tree.passed[i]])
			}
		}
		for _, c := range tree.carriers {
			if tree.deliver(); last%5 == 0 {
				c.watchJobs()
			}
		}
		tree.deliver()
	}
	return float64(tree.sent) / float64(d/sealGap)
}

func (tree *testTree) deliver() {
	for more := true; more; {
		more = false
		for id, c := range tree.carriers {
			env := c.env.(*addressing)
			sent := env.sent
			env.sent = nil
			for _, m := range sent {
				if more = true; id == tree.down || m.to.Node == tree.down || m.to.Port != actor.PortGateway {
					continue
				}
				if update, ok := m.msg.(*meshpb.GridUpdate); ok {
					tree.sent += len(update.Jobs)
					tree.carriers[m.to.Node].takeUpdate(env.Self(), update)
				} else if watch, ok := m.msg.(*meshpb.WatchGrid); ok {
					tree.carriers[m.to.Node].adoptChild(env.Self(), watch)
				} else if behind, ok := m.msg.(catchUp); ok {
					c.sendMissed(actor.Addr(behind))
				}
			}
		}
	}
}

func (tree *testTree) wantWhole(t *testing.T, when string, after uint64) {
	t.Helper()
	for id, c := range tree.carriers {
		if updates, whole, _ := c.uplink.Jobs.After(after); id != tree.down && (!whole || len(updates) != len(tree.seals)-int(after)) {
			t.Errorf("%s, %s has %d of %d updates", when, id, len(updates), len(tree.seals)-int(after))
		}
	}
}

func TestALateGridMakesNobodySendMore(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		tree := newTestTree()
		tree.run(5 * time.Second)
		if calm := tree.run(5 * time.Second); calm != 17 {
			t.Errorf("each update is sent %v times", calm)
		}
		tree.lags = [3]time.Duration{4 * time.Second, 4200 * time.Millisecond, 4400 * time.Millisecond}
		tree.run(5 * time.Second)
		if late := tree.run(10 * time.Second); late != 17 {
			t.Errorf("while the grid is late, each update is sent %v times", late)
		}
	})
}

func TestAnotherGatewayStandsInForASourceThatFails(t *testing.T) {
	for name, fail := range map[string]func(*testTree){
		"a late host": func(tree *testTree) { tree.lags[1] = time.Minute }, "a dead host": func(tree *testTree) { tree.down = journalNode(2) },
		"a dead gateway": func(tree *testTree) { tree.down = journalNode(4) },
	} {
		synctest.Test(t, func(t *testing.T) {
			tree := newTestTree()
			tree.run(5 * time.Second)
			fail(tree)
			tree.run(stallAfter)
			tree.wantWhole(t, "after "+name, 40)
			tree.run(5 * time.Second)
			if sent := tree.run(5 * time.Second); sent > 18 {
				t.Errorf("with %s, each update is sent %v times", name, sent)
			}
			tree.lags, tree.down = [3]time.Duration{}, 0
			tree.run(5 * time.Second)
			tree.wantWhole(t, "after the end of "+name, 40)
		})
	}
}

func TestAGatewayThatReturnsGetsWhatItMissedInSmallTurns(t *testing.T) {
	tree := newTestTree()
	parent, child := tree.carriers[journalNode(2)], tree.carriers[journalNode(4)]
	env, epoch := parent.env.(*addressing), uint64(0)
	seal := func() *meshpb.GridUpdate {
		epoch++
		update := &meshpb.GridUpdate{Since: epoch - 1, Epoch: epoch, Jobs: slices.Repeat([]*reprisev1.Job{{Id: epoch}}, catchUpJobs/4)}
		parent.takeUpdate(actor.Addr{}, update)
		return update
	}
	child.takeUpdate(env.Self(), seal())
	for range 100 {
		seal()
	}
	// Its requests were held up with it, and come together.
	for range 3 {
		parent.adoptChild(child.env.Self(), &meshpb.WatchGrid{Epoch: 1})
	}
	for behind := true; behind; {
		sent, jobs := env.sent, 0
		env.sent, behind = nil, false
		for _, m := range sent {
			if update, ok := m.msg.(*meshpb.GridUpdate); ok {
				jobs += len(update.Jobs)
				child.takeUpdate(env.Self(), update)
			} else {
				behind = true
				parent.sendMissed(actor.Addr(m.msg.(catchUp)))
			}
		}
		if jobs > 2*catchUpJobs {
			t.Fatalf("%d jobs were sent in one turn", jobs)
		}
		seal()
	}
	tree.deliver()
	if updates, whole, _ := child.uplink.Jobs.After(0); !whole || len(updates) != int(epoch) {
		t.Errorf("it has %d of %d updates", len(updates), epoch)
	}
}

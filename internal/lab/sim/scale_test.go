package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/exec/gridhost"
	"github.com/reprise-grid/reprise/internal/exec/worker"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/test/tier"
)

const (
	// Each copy of a shard has a worker to itself, so that a lane's load is the same at every size.
	workersPerLane = 2 * model.ShardsPerLane
	jobsPerLane    = 16
	controlNodes   = 3
	measuredFor    = time.Second
)

// chatter's two parts are in different lanes, and each sends the other ten messages a second.
const chatter = `
def main(args):
    while True:
        send(pid(1 - part(), 0), "hello")
        sleep(0.1)
        while recv(timeout = 0) != None:
            emit("heard", 1)
`

// work is how many messages a second the busiest node of each kind exchanges with other nodes.
type work struct {
	worker, data, control float64
	// crossings is how many a second each lane stamps, and lag how many epochs the hash chain is behind.
	crossings float64
	lag       model.Epoch
}

func addJournalNodes(t *testing.T, net *simnet.Sim, count, lanes int) *journalpb.Topology {
	t.Helper()
	nodes := make([]*journalpb.JournalNode, count)
	for i := range nodes {
		id := model.NodeOf(model.Journal, i+1)
		nodes[i] = &journalpb.JournalNode{Id: uint32(id), MeshAddress: id.String()}
	}
	topology := lane.FirstTopology(nodes, lanes, controlNodes, rules.Latest())
	for _, node := range nodes {
		net.Add(model.NodeID(node.Id), func(n *simnet.Node) {
			running, err := server.Open(server.Config{ID: n.ID(), Topology: topology, Disk: n.Disk(), HostGrid: new(gridhost.Spawner).Spawn})
			if err != nil {
				t.Fatal(err)
			}
			n.Spawn(actor.PortMain, running.Start)
		})
	}
	return topology
}

func addWorker(net *simnet.Sim, topology *journalpb.Topology, number int, zone string) {
	net.Add(model.NodeOf(model.Worker, number), func(n *simnet.Node) {
		n.Spawn(actor.PortWitness, func(env actor.Env) actor.Actor {
			return witness.New(env, n.Disk(), func() *journalpb.Topology { return topology })
		})
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			return worker.New(env, worker.Config{Topology: topology, Zone: zone, Disk: n.Disk()})
		})
	})
}

// measureWork runs a cluster whose workers, journal nodes and jobs are all in proportion to its lanes.
func measureWork(t *testing.T, lanes int) (w work) {
	t.Helper()
	net := simnet.New(uint64(lanes))
	topology := addJournalNodes(t, net, lanes+controlNodes, lanes)
	for i := range lanes * workersPerLane {
		addWorker(net, topology, i+1, "")
	}
	net.Add(clientNode, func(n *simnet.Node) {
		n.Spawn(actor.PortGateway, func(env actor.Env) actor.Actor { return submitChatter(t, env, topology, lanes*jobsPerLane) })
	})
	net.Run(2 * time.Second)

	messages, stamped := map[model.NodeID]int{}, map[[3]uint64]bool{}
	net.Filter = func(from, to actor.Addr, msg any) bool {
		messages[from.Node]++
		messages[to.Node]++
		if feed, ok := msg.(*meshpb.Feed); ok && to.Node.Role() == model.Worker {
			for in := range inputsOf(feed) {
				if in.Kind == model.KindCrossing {
					stamped[[3]uint64{in.Source, uint64(in.Cell), in.Seq}] = true
				} else if marker, err := in.Seal(); in.Kind == model.KindMarker && err == nil {
					w.lag = max(w.lag, marker.Epoch-marker.Chained)
				}
			}
		}
		return true
	}
	net.Run(measuredFor)

	for _, n := range net.Nodes() {
		if err := n.Err(); err != nil {
			t.Fatalf("%s stopped: %v", n.ID(), err)
		}
		busiest := &w.data
		if n.ID().Role() == model.Worker {
			busiest = &w.worker
		} else if slices.Contains(topology.Lanes[model.ControlLane].Replicas, uint32(n.ID())) {
			busiest = &w.control
		}
		*busiest = max(*busiest, float64(messages[n.ID()])/measuredFor.Seconds())
	}
	w.crossings = float64(len(stamped)) / measuredFor.Seconds() / float64(lanes)
	t.Logf("%4d workers, %2d lanes: %+v", lanes*workersPerLane, lanes, w)
	return w
}

type submitter struct{ *producer.Producer }

func (s submitter) Receive(from actor.Addr, msg any) { s.Producer.Receive(from, msg) }

func submitChatter(t *testing.T, env actor.Env, topology *journalpb.Topology, jobs int) actor.Actor {
	t.Helper()
	program, hash, err := cell.Compile("chatter.star", []byte(chatter))
	if err != nil {
		t.Fatal(err)
	}
	s := submitter{producer.New(env, topology)}
	for job := range jobs {
		name := fmt.Sprint("chatter-", job)
		submit := &journalpb.Submit{Owner: name, RequestId: name, Spec: &reprisev1.JobSpec{Parts: 2}, Program: program, ProgramHash: hash}
		s.Add(&model.Input{
			Kind: model.KindControl, Source: model.SourceOf(clientNode, 0),
			Body: model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: submit}}),
		})
	}
	s.Flush()
	return s
}

func TestWorkOfANodeUpToAThousand(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const (
		few, many = 8, 32
		// The busiest of more nodes is a little busier by chance alone.
		chance = 1.25
		// A control replica sends each lane 100 markers a second, and takes up to 50 reports, 5 renewals and
		// its workers' enlistments. Nothing else may grow.
		controlPerLane = 200
		offered        = jobsPerLane * 2 * 10
		// maxLag is one second.
		maxLag = 100
	)
	small, large := measureWork(t, few), measureWork(t, many)
	for _, w := range []work{small, large} {
		if w.crossings < 0.85*offered || w.lag > maxLag {
			t.Errorf("the cluster does not carry its load of %d crossings a second in each lane: %+v", offered, w)
		}
	}
	if large.worker > chance*small.worker {
		t.Errorf("the busiest worker went from %.0f messages a second to %.0f", small.worker, large.worker)
	}
	if large.data > chance*small.data {
		t.Errorf("the busiest data replica went from %.0f messages a second to %.0f", small.data, large.data)
	}
	if perLane := (large.control - small.control) / (many - few); perLane > controlPerLane {
		t.Errorf("each lane costs a control replica %.0f messages a second, over %d", perLane, controlPerLane)
	}
}

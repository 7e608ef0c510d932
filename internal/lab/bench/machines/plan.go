// Package machines runs a benchmark on separate machines, each of which calls Run with its own index.
//
// Machine 0 makes a new cluster for every run, so no run meets another's spent right to found, or its data. The others
// check in there, and get their credentials and, later, the news that the run is over. What each starts follows from its own arguments alone.
package machines

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// Every machine has these ports to itself.
const (
	apiPort     = 7400
	meshPort    = 7401
	stationPort = 7403
	sitesPort   = 7410
	checkInPort = 7411
)

// Plan deals the parts. After the generator come the journal nodes, the sites, and a worker on each machine that is left.
// Further workers go beside the journal nodes.
type Plan struct {
	Hosts                    []string
	Journals, Sites, Workers int
}

// NewPlan fills in the counts that are 0.
func NewPlan(hosts []string, journals, replicas, sites, workers int) (Plan, error) {
	const leastWorkers = 3
	p := Plan{Hosts: hosts, Journals: cmp.Or(journals, max(3, replicas)), Sites: sites}
	if min(journals, sites, workers) < 0 || slices.Contains(hosts, "") || len(slices.Compact(slices.Sorted(slices.Values(hosts)))) < len(hosts) {
		return p, errors.New("each machine needs a name of its own, and no count may be negative")
	}
	spare := len(hosts) - p.firstSpare()
	if p.Workers = cmp.Or(workers, max(spare, leastWorkers)); spare < 0 || p.Workers < spare || p.Workers > spare+p.Journals {
		return p, fmt.Errorf("%d machines do not fit the generator, %d journal nodes, %d sites and %d workers; each needs its own, but a worker may share a journal node's",
			len(hosts), p.Journals, p.Sites, p.Workers)
	}
	return p, nil
}

func (p Plan) firstSpare() int { return 1 + p.Journals + p.Sites }

func (p Plan) isSite(machine int) bool { return machine > p.Journals && machine < p.firstSpare() }

func (p Plan) nodes(machine int) []model.NodeID {
	if machine == 0 || p.isSite(machine) {
		return nil
	} else if machine >= p.firstSpare() {
		return []model.NodeID{model.NodeOf(model.Worker, 1+machine-p.firstSpare())}
	}
	nodes := []model.NodeID{model.NodeOf(model.Journal, machine)}
	if worker := len(p.Hosts) - p.firstSpare() + machine; worker <= p.Workers {
		nodes = append(nodes, model.NodeOf(model.Worker, worker))
	}
	return nodes
}

func (p Plan) address(machine, port int) string {
	return net.JoinHostPort(p.Hosts[machine], strconv.Itoa(port))
}

// everywhere is for listening, since a machine's own name may stand for loopback there.
func everywhere(port int) string { return ":" + strconv.Itoa(port) }

func (p Plan) journals() (journals []config.Journal) {
	for machine := 1; machine <= p.Journals; machine++ {
		journals = append(journals, config.Journal{Name: p.nodes(machine)[0].String(), API: p.address(machine, apiPort), Mesh: p.address(machine, meshPort)})
	}
	return journals
}

func (p Plan) stations() map[string]string {
	stations := map[string]string{}
	for machine := range p.Hosts {
		for _, node := range p.nodes(machine) {
			stations[node.String()] = p.address(machine, stationPort)
		}
	}
	return stations
}

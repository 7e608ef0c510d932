package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	replicas, majority = 5, 3
	shardsPerLane      = 16
	// branches is both the wide job's fan-out and the number of its parts.
	branches = 16
)

// design is one of the four that are compared.
type design struct {
	// ahead lets a crossing leave before its source has committed.
	ahead bool
	// direct has each worker order its own log, in place of a leader for each lane.
	direct bool
}

var designs = map[string]design{"today": {}, "A": {ahead: true}, "B": {direct: true}, "AB": {ahead: true, direct: true}}

// Bugs that can be planted, to show that the agents' checks can fail.
const (
	lastOnly    = "last-only"    // a reply waits for its last log alone
	minority    = "minority"     // two replicas count as a majority
	wrongAnswer = "wrong-answer" // a service ignores a word of its call
	lostBranch  = "lost-branch"  // the wide job drops a branch
)

// plan is all that the processes of a run agree on. They are numbered from 0: agents, then journal nodes, then workers.
type plan struct {
	design
	mode, plant                      string
	agents, journals, workers, lanes int
	scale                            float64
	sample, ringBytes, slow          int
	sameLane                         bool
	warmUp, duration                 time.Duration
	offerGap, entryGap, twinGap      time.Duration
	roundTrip, slowBy                time.Duration
}

// choose sets the design, and checks the rest.
func (p *plan) choose(mode string) error {
	chosen, known := designs[mode]
	p.mode, p.design = mode, chosen
	switch {
	case !known:
		return fmt.Errorf("mode %q is not today, A, B or AB", mode)
	case !slices.Contains([]string{"", lastOnly, minority, wrongAnswer, lostBranch}, p.plant):
		return fmt.Errorf("there is no bug called %q", p.plant)
	case p.agents < 1 || p.workers < 2 || p.lanes < 2 || p.journals < max(replicas, p.lanes):
		return errors.New("a run needs an agent, 2 workers, 2 lanes, and a journal node for each lane but at least 5")
	case p.scale <= 0 || p.sample < 1 || p.duration <= 0:
		return errors.New("the scale, the sample and the duration must be positive")
	}
	return nil
}

func (p *plan) processes() int { return p.agents + p.journals + p.workers }
func (p *plan) shards() int    { return p.lanes * shardsPerLane }
func (p *plan) services() int  { return max(4, int(4*p.scale)) }

// nodeOf names every process as a journal node, since the mesh lets no other kind listen.
func nodeOf(process int) model.NodeID { return model.NodeOf(model.Journal, process+1) }

func (p *plan) role(process int) string {
	switch {
	case process < p.agents:
		return "agent"
	case process >= p.worker(0):
		return "worker"
	case slices.Contains(p.orderers(), process):
		return "leader"
	}
	return "replica"
}

func (p *plan) worker(n int) int    { return p.agents + p.journals + n%p.workers }
func (p *plan) first(shard int) int { return p.worker(shard) }
func (p *plan) twin(shard int) int  { return p.worker(shard + p.workers/2) }

// logs counts the lanes, or else the workers that run a first copy. One log for all of a worker's shards is B's best case.
func (p *plan) logs() int {
	if p.direct {
		return min(p.workers, p.shards())
	}
	return p.lanes
}

func (p *plan) logOf(shard int) int {
	if p.direct {
		return shard % p.workers
	}
	return shard / shardsPerLane
}

// replica returns the process in one of a log's five seats. Seat 0 leads a lane, and seat 1 feeds the twins.
func (p *plan) replica(log, seat int) int {
	return p.agents + (log*p.journals/p.logs()+seat)%p.journals
}

func (p *plan) orderer(log int) int {
	if p.direct {
		return p.worker(log)
	}
	return p.replica(log, 0)
}

func (p *plan) orderers() (all []int) {
	for log := range p.logs() {
		all = append(all, p.orderer(log))
	}
	return all
}

// spread returns the shard of the nth service, or of the nth part of the wide job.
func (p *plan) spread(n int) int { return n%p.lanes*shardsPerLane + n%shardsPerLane }

// serviceOf returns the shard of the service that a shard's jobs call. It is in another lane, unless
// the same is asked for, and on another worker if there is such a one, so that no design is spared the crossing.
func (p *plan) serviceOf(shard int) (chosen int) {
	for n := range p.services() {
		service := p.spread((shard + n) % p.services())
		if p.sameLane {
			service = shard - shard%shardsPerLane + service%shardsPerLane
		} else if service/shardsPerLane == shard/shardsPerLane {
			continue
		}
		if chosen = service; p.first(service) != p.first(shard) {
			break
		}
	}
	return chosen
}

// dials returns the processes before this one with which it will exchange frames. Idle links would cost heartbeats.
func (p *plan) dials(self int) []int {
	var peers []int
	link := func(a, b int) {
		if a != b && max(a, b) == self {
			peers = append(peers, min(a, b))
		}
	}
	cross := func(from, to int) { link(p.first(from), p.orderer(p.logOf(to))) }
	link(0, self)
	for shard := range p.shards() {
		cross(shard, shard)
		cross(shard, p.serviceOf(shard))
		cross(p.serviceOf(shard), shard)
		link(p.replica(p.logOf(shard), 1), p.twin(shard))
	}
	for pair := range branches * branches {
		cross(p.spread(pair/branches), p.spread(pair%branches))
	}
	for log, orderer := range p.orderers() {
		for seat := range replicas {
			link(orderer, p.replica(log, seat))
			for agent := range p.agents {
				if link(agent, orderer); p.ahead && p.direct {
					link(agent, p.replica(log, seat))
				}
			}
		}
		if p.ahead && !p.direct {
			for _, other := range p.orderers() {
				link(orderer, other)
			}
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

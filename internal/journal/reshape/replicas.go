package reshape

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// lane returns what a lane's leader says, or nil if it has none or knows an older topology.
func (p *plan) lane(lane int) *reprisev1.LaneStatus {
	if lane < len(p.status.Lanes) && p.status.Lanes[lane].TopologyVersion == p.next.Version {
		return p.status.Lanes[lane]
	}
	return nil
}

// loads counts the lanes that each journal node replicates, and those that it should lead.
func (p *plan) loads() (replicas, leads map[uint32]int) {
	replicas, leads = map[uint32]int{}, map[uint32]int{}
	for _, lane := range p.next.Lanes {
		leads[lane.Replicas[0]]++
		for _, id := range lane.Replicas {
			replicas[id]++
		}
	}
	return replicas, leads
}

// candidates lists the journal nodes that could take a replica besides those, idlest first.
func (p *plan) candidates(besides []uint32) (ids []uint32) {
	for _, node := range p.next.Nodes {
		if p.node(node.Id).GetUp() && !slices.Contains(p.next.Drained, node.Id) && !slices.Contains(besides, node.Id) {
			ids = append(ids, node.Id)
		}
	}
	replicas, _ := p.loads()
	slices.SortStableFunc(ids, func(a, b uint32) int { return replicas[a] - replicas[b] })
	return ids
}

// ledByIdlest puts first the replica that leads the fewest lanes.
func (p *plan) ledByIdlest(replicas []uint32) []uint32 {
	_, leads := p.loads()
	leader := slices.MinFunc(replicas, func(a, b uint32) int { return leads[a] - leads[b] })
	return append([]uint32{leader}, without(replicas, leader)...)
}

func (p *plan) addLanes(total int) error {
	if have := len(p.next.Lanes) - 1; total < have || total > model.MaxLanes {
		return fmt.Errorf("the cluster has %d data lanes, and can have from that many to %d: cells stay with their lanes", have, model.MaxLanes)
	}
	for lane := range p.next.Lanes {
		p.awaitSettled(lane)
	}
	// Epoch hashes wait for every lane, so it needs founders that are up. Those that stay so can begin it without the rest.
	for size := len(p.next.Lanes[model.ControlLane].Replicas); len(p.next.Lanes) <= total; {
		free := p.candidates(nil)
		if len(free) < size {
			return fmt.Errorf("a new lane needs %d journal nodes that are up and not drained, and there are %d", size, len(free))
		}
		config := &journalpb.LaneConfig{Replicas: p.ledByIdlest(free[:size])}
		for _, id := range config.Replicas {
			if run := p.node(id).GetRun(); run != 0 {
				config.FoundingRuns = append(config.FoundingRuns, run)
			}
		}
		p.next.Lanes = append(p.next.Lanes, config)
	}
	return nil
}

// awaitSettled reports whether a lane's members are the wanted ones, and all vote.
func (p *plan) awaitSettled(lane int) bool {
	status := p.lane(lane)
	if status == nil {
		p.await("lane %d has no leader that knows the latest topology", lane)
	} else if moving := movement(status); moving != "" {
		p.await("%s", moving)
	}
	return status != nil && movement(status) == ""
}

// move takes one step of a lane towards those replicas: at most one joins and one leaves.
func (p *plan) move(lane int, target []uint32) {
	config, status := p.next.Lanes[lane], p.lane(lane)
	if slices.Equal(config.Replicas, target) || status == nil {
		p.awaitSettled(lane)
		return
	}
	voter := func(id uint32) bool { r := findReplica(status, name(id)); return r != nil && !r.Learner }
	sound := func(id uint32) bool { return voter(id) && findReplica(status, name(id)).Healthy }
	step := slices.Clone(target)
	leavers := slices.DeleteFunc(slices.Clone(config.Replicas), func(id uint32) bool { return slices.Contains(target, id) })
	// Those that are of least use go first, so that a newcomer that never came can always be given up.
	informed := func(id uint32) bool { return !localReplica(p.status, name(id), lane).GetLacksHistory() }
	slices.SortStableFunc(leavers, func(a, b uint32) int {
		return cmp.Or(count(sound, a)-count(sound, b), count(informed, a)-count(informed, b))
	})
	step = append(step, leavers[min(1, len(leavers)):]...)
	joiners := slices.DeleteFunc(slices.Clone(target), func(id uint32) bool { return slices.Contains(config.Replicas, id) })
	for _, id := range joiners[min(1, len(joiners)):] {
		step = without(step, id)
	}
	// The grid runs only on the wanted replicas, so enough of them must be working already.
	works := func(id uint32) bool {
		return sound(id) || outOfRoom(p.status, status) && voter(id) && isFull(p.node(id))
	}
	newcomers, working := len(step)-count(voter, step...), count(works, step...)
	outgoing := len(status.Replicas) - count(func(id uint32) bool { return findReplica(status, name(id)) != nil }, step...)
	givingUp, kept := len(leavers) > 0 && !voter(leavers[0]), ""
	if len(leavers) > 0 && !givingUp {
		kept = historyKeeps(p.status, lane, name(leavers[0]))
	}
	switch {
	case !givingUp && (newcomers > 1 || outgoing > 1):
		p.awaitSettled(lane)
	case working <= len(step)/2 && working < len(step)-1:
		p.await("lane %d would have %d working replicas of %d; start those that are down, or move them first", lane, working, len(step))
	case kept != "":
		p.await("%s", kept)
	default:
		// A newcomer may be given up while the one whose place it was to take is still a voter.
		config.StillLeaving = nil
		for _, node := range p.next.Nodes {
			if findReplica(status, name(node.Id)) != nil && !slices.Contains(config.Replicas, node.Id) {
				config.StillLeaving = append(config.StillLeaving, node.Id)
			}
		}
		config.Replicas = step
	}
}

func count(test func(uint32) bool, ids ...uint32) (n int) {
	for _, id := range ids {
		if test(id) {
			n++
		}
	}
	return n
}

func (p *plan) setReplicas(set *reprisev1.SetReplicas) error {
	if int(set.Lane) >= len(p.next.Lanes) {
		return fmt.Errorf("there is no lane %d; the last is %d", set.Lane, len(p.next.Lanes)-1)
	}
	if len(set.Nodes) == 0 {
		return errors.New("a lane needs at least one replica")
	}
	var target []uint32
	for _, text := range set.Nodes {
		id, err := p.member(text)
		if err != nil {
			return err
		}
		has := slices.Contains(p.next.Lanes[set.Lane].Replicas, uint32(id))
		if slices.Contains(target, uint32(id)) || !has && !slices.Contains(p.candidates(nil), uint32(id)) {
			return fmt.Errorf("%s cannot take a replica: name each journal node once, and only those that are up and not drained", id)
		}
		target = append(target, uint32(id))
	}
	p.move(int(set.Lane), target)
	return nil
}

func (p *plan) drainJournal(id uint32, successorName string) error {
	var successor model.NodeID
	if successorName != "" {
		var err error
		if successor, err = p.member(successorName); err != nil {
			return err
		}
	}
	for lane, config := range p.next.Lanes {
		target := slices.Clone(config.Replicas)
		if at := slices.Index(target, id); at >= 0 {
			free := p.candidates(target)
			if len(free) == 0 {
				return p.awaitCandidate(lane, id)
			}
			if target[at] = free[0]; slices.Contains(free, uint32(successor)) {
				target[at] = uint32(successor)
			}
		}
		p.move(lane, target)
	}
	if n := len(p.node(id).GetReplicas()); n > 0 && p.node(id).GetUp() {
		p.await("%s has yet to delete %d lanes", name(id), n)
	}
	return nil
}

// awaitCandidate waits for a node that could take a leaver's replica, since one may be silent for only a moment.
func (p *plan) awaitCandidate(lane int, leaver uint32) error {
	for _, node := range p.next.Nodes {
		if !slices.Contains(p.next.Drained, node.Id) && !slices.Contains(p.next.Lanes[lane].Replicas, node.Id) {
			p.await("%s could take lane %d from %s, but is not up; start it, or add another", name(node.Id), lane, name(leaver))
			return nil
		}
	}
	return fmt.Errorf("no other journal node can take lane %d from %s; add one first", lane, name(leaver))
}

// balance evens out replicas, and then leaders. Each lane moves once in a step.
func (p *plan) balance() {
	settled := true
	for lane := range p.next.Lanes {
		settled = p.awaitSettled(lane) && settled
	}
	if !settled {
		return
	}
	moved := false
	for lane, config := range p.next.Lanes {
		replicas, _ := p.loads()
		busiest := slices.MaxFunc(config.Replicas, func(a, b uint32) int { return cmp.Compare(replicas[a], replicas[b]) })
		if free := p.candidates(config.Replicas); len(free) > 0 && replicas[busiest]-replicas[free[0]] >= 2 {
			p.move(lane, append(without(config.Replicas, busiest), free[0]))
			moved = true
		}
	}
	for _, config := range p.next.Lanes {
		_, leads := p.loads()
		if better := p.ledByIdlest(config.Replicas); !moved && leads[config.Replicas[0]]-leads[better[0]] >= 2 {
			config.Replicas = better
		}
	}
}

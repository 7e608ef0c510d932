package reshape

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

// lane returns what a lane's leader says, or nil if it has none or knows an older topology.
func (p *plan) lane(lane int) *reprisev1.LaneStatus {
	if lane < len(p.status.Lanes) && p.status.Lanes[lane].TopologyVersion == p.next.Version {
		return p.status.Lanes[lane]
	}
	return nil
}

func (p *plan) addLanes(total int) error {
	if have := len(p.next.Lanes) - 1; total < have || total > model.MaxLanes {
		return fmt.Errorf("the cluster has %d data lanes, and can have from that many to %d: cells stay with their lanes", have, model.MaxLanes)
	}
	p.awaitAllSettled()
	// Epoch hashes wait for every lane, so it needs founders that are up. Those that stay so can begin it without the rest.
	for size := len(p.next.Lanes[model.ControlLane].Replicas); len(p.next.Lanes) <= total; {
		free := p.candidates()
		if len(free) < size {
			return fmt.Errorf("a new lane needs %d journal nodes that are up and not drained, and there are %d", size, len(free))
		}
		var founders []uint32
		for load, _ := p.loads(); len(founders) < size; {
			founders = append(founders, zones.Choose(p.next, founders, size, free, load))
		}
		config := &journalpb.LaneConfig{Replicas: p.ledByIdlest(founders)}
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

func (p *plan) awaitAllSettled() bool {
	settled := true
	for lane := range p.next.Lanes {
		settled = p.awaitSettled(lane) && settled
	}
	return settled
}

// awaitFiles ends every move of replicas, since the operator may then give up the next disk.
func (p *plan) awaitFiles() {
	p.await("%s", p.filesAwaited(func(uint32) bool { return true }))
}

// filesAwaited names one of some nodes that lacks files, or returns "". A full node can fetch nothing, and is the next to be replaced.
func (p *plan) filesAwaited(among func(uint32) bool) string {
	for _, node := range lackingFiles(p.status) {
		if id, _ := model.ParseNode(node.Node); !isFull(node) && among(uint32(id)) {
			return node.Node + " has yet to fetch some jobs' files"
		}
	}
	return ""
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
		if sound(leavers[0]) && lane != int(model.ControlLane) {
			kept = cmp.Or(kept, p.filesAwaited(func(id uint32) bool { return slices.Contains(config.Replicas, id) && slices.Contains(target, id) }))
		}
	}
	switch leased := slices.IndexFunc(step, p.leased); {
	case !givingUp && (newcomers > 1 || outgoing > 1):
		p.awaitSettled(lane)
	case working <= len(step)/2 && working < len(step)-1:
		p.await("lane %d would have %d working replicas of %d; start those that are down, or move them first", lane, working, len(step))
	case len(leavers) > 0 && sound(leavers[0]) && leased >= 0 && count(func(id uint32) bool { return works(id) && !p.leased(id) }, step...) <= len(step)/2:
		p.await("lane %d needs %s while %s has a lease to stop", lane, name(leavers[0]), name(step[leased]))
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
		p.noteDebt(lane, step)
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

// ErrUnfit may be true only of one survey, which a node that is starting has missed.
var ErrUnfit = errors.New("cannot take a replica: name each journal node once, and only those that are up and not drained")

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
		if slices.Contains(target, uint32(id)) || !has && !slices.Contains(p.candidates(), uint32(id)) {
			return fmt.Errorf("%s %w", id, ErrUnfit)
		}
		target = append(target, uint32(id))
	}
	p.move(int(set.Lane), target)
	return nil
}

// nameSuccessor saves an operator's choice, since the cluster carries a drain on by itself.
func (p *plan) nameSuccessor(id uint32, successor string) error {
	if successor == "" {
		return nil
	}
	named, err := p.member(successor)
	p.journal(id).Successor = uint32(named)
	return err
}

// drainJournal takes a step in each lane that can do so. The error names the first that no node can take.
func (p *plan) drainJournal(id uint32) (err error) {
	for lane, config := range p.next.Lanes {
		target := config.Replicas
		if slices.Contains(target, id) {
			to := p.successor(lane, id)
			if to == 0 {
				err = cmp.Or(err, p.awaitCandidate(lane, id))
				continue
			}
			named := p.journal(id).Successor
			if slices.Contains(p.candidates(), named) && !slices.Contains(target, named) && p.exposure(lane, id, named) <= max(0, p.exposure(lane, id, to)) {
				to = named
			}
			target = p.replaced(lane, id, to)
		}
		p.move(lane, target)
	}
	if n := len(p.node(id).GetReplicas()); n > 0 && p.node(id).GetUp() && !p.node(id).DiskStuck {
		p.await("%s has yet to delete %d lanes", name(id), n)
	}
	p.awaitHandover(id)
	return err
}

// awaitCandidate waits for a node that could take a leaver's replica, since one may be silent for only a moment.
func (p *plan) awaitCandidate(lane int, leaver uint32) error {
	for _, node := range p.next.Nodes {
		if !slices.Contains(p.next.Drained, node.Id) && !slices.Contains(p.next.Lanes[lane].Replicas, node.Id) {
			p.await("%s could take lane %d from %s, but is down, full or about to stop; mend that, or add another", name(node.Id), lane, name(leaver))
			return nil
		}
	}
	return fmt.Errorf("no other journal node can take lane %d from %s; add one first", lane, name(leaver))
}

// Package reshape decides how a cluster gets from its topology to the one that an
// operator asks for, how it repairs itself, and what in its state is unhealthy. It only computes: the
// caller surveys the cluster, saves each step, and asks again until none is left.
package reshape

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// plan is one step in the making.
type plan struct {
	next   *journalpb.Topology
	status *reprisev1.GetClusterResponse
	// pending is the first thing found that the change waits for.
	pending string
	// acceptsLoss lets a node go that is down with the only copies of files.
	acceptsLoss bool
	// ailing are the journal nodes that a Tender gives no replicas.
	ailing []uint32
}

// Step returns the topology to save next. If there is none, pending says what
// the change waits for, and is empty once it is complete. status must list the nodes.
func Step(current *journalpb.Topology, status *reprisev1.GetClusterResponse, request *reprisev1.ChangeTopologyRequest) (next *journalpb.Topology, pending string, err error) {
	p := &plan{next: proto.CloneOf(current), status: status, acceptsLoss: request.AcceptLoss}
	p.resumeReturned()
	p.noteHandovers()
	switch change := request.Change.(type) {
	case *reprisev1.ChangeTopologyRequest_Lanes:
		err = p.addLanes(int(change.Lanes))
	case *reprisev1.ChangeTopologyRequest_Replicas:
		err = p.setReplicas(change.Replicas)
		p.awaitFiles()
	case *reprisev1.ChangeTopologyRequest_AddJournal:
		err = p.addJournal(change.AddJournal)
	case *reprisev1.ChangeTopologyRequest_Drain:
		err = p.drain(change.Drain)
	case *reprisev1.ChangeTopologyRequest_Resume:
		err = p.resume(change.Resume)
	case *reprisev1.ChangeTopologyRequest_Remove:
		err = p.remove(change.Remove)
	case *reprisev1.ChangeTopologyRequest_Balance:
		p.balance()
		p.awaitFiles()
	case *reprisev1.ChangeTopologyRequest_Revoke:
		err = p.revoke(change.Revoke)
	case *reprisev1.ChangeTopologyRequest_RenewKeys:
		err = p.renewKeys(change.RenewKeys.GetNextKeys())
	case *reprisev1.ChangeTopologyRequest_TrueTime:
		p.next.TrueTime, err = change.TrueTime.AsTime().UnixNano(), change.TrueTime.CheckValid()
	case *reprisev1.ChangeTopologyRequest_Claim:
		err = p.claim(change.Claim)
	case *reprisev1.ChangeTopologyRequest_Zone:
		err = p.setZone(change.Zone)
	case *reprisev1.ChangeTopologyRequest_LeaderZone:
		err = p.preferZone(change.LeaderZone)
	default:
		err = errors.New("the request names no change")
	}
	if err != nil || proto.Equal(p.next, current) {
		return nil, p.pending, err
	}
	p.next.Version++
	return p.next, "", nil
}

// Endpoints returns the URLs of the journal nodes.
func Endpoints(topology *journalpb.Topology) (urls []string) {
	for _, node := range topology.Nodes {
		urls = append(urls, "https://"+node.ApiAddress)
	}
	return urls
}

func (p *plan) await(format string, args ...any) {
	if p.pending == "" {
		p.pending = fmt.Sprintf(format, args...)
	}
}

func name(id uint32) string { return model.NodeID(id).String() }

// node returns what a node has said of itself, or nil.
func (p *plan) node(id uint32) *reprisev1.NodeStatus { return findNode(p.status, name(id)) }

func (p *plan) journal(id uint32) *journalpb.JournalNode {
	if at := slices.IndexFunc(p.next.Nodes, func(n *journalpb.JournalNode) bool { return n.Id == id }); at >= 0 {
		return p.next.Nodes[at]
	}
	return nil
}

func (p *plan) removed(text string) bool {
	id, err := model.ParseNode(text)
	return err == nil && slices.Contains(p.next.Removed, uint32(id))
}

// member parses the name of a node that may belong to the cluster. Workers and agents need not be known.
func (p *plan) member(text string) (model.NodeID, error) {
	id, err := model.ParseNode(text)
	switch {
	case err != nil:
		return 0, err
	case p.removed(text):
		return 0, fmt.Errorf("%s has been removed, and its name cannot be used again", id)
	case id.Role() == model.Journal && p.journal(uint32(id)) == nil:
		return 0, fmt.Errorf("%s is not a journal node of this cluster; `reprise cluster` lists them", id)
	}
	return id, nil
}

func without(ids []uint32, id uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(other uint32) bool { return other == id })
}

func (p *plan) addJournal(add *reprisev1.AddJournal) error {
	id, err := model.ParseNode(add.Node)
	if err != nil || id.Role() != model.Journal || p.removed(add.Node) {
		return fmt.Errorf("%q must be a name like journal-4 that was never used", add.Node)
	}
	added := &journalpb.JournalNode{Id: uint32(id), MeshAddress: add.MeshAddress, ApiAddress: add.ApiAddress}
	if known := p.journal(added.Id); known != nil && known.MeshAddress == added.MeshAddress && known.ApiAddress == added.ApiAddress {
		return nil
	} else if known != nil {
		return fmt.Errorf("%s is already at %s; add the new machine under another name", id, known.ApiAddress)
	}
	var taken []string
	for _, node := range p.next.Nodes {
		taken = append(taken, node.ApiAddress, node.MeshAddress)
	}
	for _, address := range []string{add.ApiAddress, add.MeshAddress} {
		if host, _, err := net.SplitHostPort(address); err != nil || !plainHost(host) {
			return fmt.Errorf("%q is not an address of the form HOST:PORT", address)
		}
		if slices.Contains(taken, address) {
			return fmt.Errorf("%s is already in use; choose another port, or remove the node that has it", address)
		}
		taken = append(taken, address)
	}
	p.next.Nodes = append(p.next.Nodes, added)
	return p.assign(add.Zone, added.Id)
}

func plainHost(host string) bool {
	return host != "" && !slices.ContainsFunc([]rune(host), func(r rune) bool { return r <= ' ' || r == '/' || r == '@' })
}

func (p *plan) drain(drain *reprisev1.DrainNode) error {
	if p.removed(drain.Node) {
		return nil
	}
	id, err := p.member(drain.Node)
	if err != nil {
		return err
	}
	switch id.Role() {
	case model.Journal:
		if err = p.nameSuccessor(uint32(id), drain.Successor); err == nil {
			err = p.drainJournal(uint32(id))
		}
		p.awaitFiles()
		p.next.Silent = without(p.next.Silent, uint32(id)) // It now stays drained if it returns.
	case model.Worker:
		err = p.drainWorker(id)
	case model.Runner:
		if node := findNode(p.status, drain.Node); node.GetUp() && node.Scripts > 0 {
			p.await("%s still runs %d scripts", id, node.Scripts)
		}
	default:
		return fmt.Errorf("%s is drained through the grid, and not the topology", id)
	}
	if !slices.Contains(p.next.Drained, uint32(id)) {
		p.next.Drained = append(p.next.Drained, uint32(id))
	}
	return err
}

func (p *plan) drainWorker(id model.NodeID) error {
	others, leased := workersBesides(p.status, id.String()), []string(nil)
	for _, node := range p.status.Nodes {
		if other, _ := model.ParseNode(node.Node); other != id && other.Role() == model.Worker && node.Up && !node.Drained && p.leased(uint32(other)) {
			leased = append(leased, node.Node)
		}
	}
	switch {
	case slices.Contains(p.next.Drained, uint32(id)):
	case others < 2:
		return fmt.Errorf("two workers must agree on all that a job does, and without %s there would be %d; start another first", id, others)
	case others-len(leased) < 2:
		return fmt.Errorf("two workers must agree on all that a job does, and %s has a lease to stop; drain %s once that is back, or start another first", leased[0], id)
	}
	if n := copiesOn(p.status, id.String()); n > 0 {
		p.await("%s still runs %d copies of shards", id, n)
	}
	p.awaitLeaders()
	return nil
}

func (p *plan) awaitLeaders() {
	for _, lane := range p.status.Lanes {
		if lane.Leader == "" {
			p.await("lane %d has no leader", lane.Lane)
		}
	}
}

func (p *plan) resume(text string) error {
	id, err := p.member(text)
	if slices.Contains(p.next.Unwanted, uint32(id)) {
		return fmt.Errorf("%s was removed before the recovery, and is being removed again", id)
	}
	if node := p.journal(uint32(id)); node != nil {
		node.Successor = 0
	}
	p.undrain(uint32(id))
	return err
}

func (p *plan) remove(text string) error {
	if p.removed(text) {
		return nil
	}
	id, err := p.member(text)
	if err != nil {
		return err
	}
	if id.Role() != model.Agent {
		if !slices.Contains(p.next.Drained, uint32(id)) {
			return fmt.Errorf("drain %s before removing it", id)
		}
		// Draining changes nothing more once it is complete, and says what it waits for until then.
		before := proto.CloneOf(p.next)
		if err := p.drain(&reprisev1.DrainNode{Node: text}); err != nil || p.pending != "" || !proto.Equal(before, p.next) {
			return err
		}
	}
	p.next.Nodes = slices.DeleteFunc(p.next.Nodes, func(n *journalpb.JournalNode) bool { return n.Id == uint32(id) })
	p.next.Drained, p.next.Removed = without(p.next.Drained, uint32(id)), append(p.next.Removed, uint32(id))
	p.next.Unwanted = without(p.next.Unwanted, uint32(id))
	return p.assign("", uint32(id))
}

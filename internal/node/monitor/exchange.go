package monitor

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// forgetAfter this long down, only the roll knows of a node.
	forgetAfter = time.Hour
	// maxStatusBytes bounds what a worker or an agent can make a journal node keep.
	maxStatusBytes = 8 << 10
)

// exchange is the actor at PortMonitor. Workers do not listen, so they cannot be
// asked: each sends its status to the control replicas, which keep the latest.
type exchange struct {
	*Monitor
	env   actor.Env
	heard map[model.NodeID]heard
	// peerSince says since when each other journal node has shared a lane with this one.
	peerSince map[uint32]time.Duration
	// told says that a journal node has sent a topology.
	told bool
}

type heard struct {
	status *reprisev1.NodeStatus // nil for a journal node, which is asked directly
	vitals *reprisev1.NodeStatus // what repair needs of a journal node's
	at     time.Duration
}

// report is the node's own status, to be sent out.
type report struct{ status *reprisev1.NodeStatus }

// getHeard asks for a NodeStatuses without the node's own.
type getHeard struct{}

// WhoReports asks a control replica's monitor for the journal nodes whose reports keep coming.
type WhoReports struct{}

// Reporting is the answer.
type Reporting struct {
	All []model.NodeID
	// Vitals have each one's run, and the state of its disk.
	Vitals map[model.NodeID]*reprisev1.NodeStatus
}

// ping asks the actor to answer with the same.
type ping struct{}

func (e *exchange) Receive(from actor.Addr, msg any) {
	fromJournal := from.Node.Role() == model.Journal
	switch m := msg.(type) {
	case ping:
		e.env.Send(from, m)
	case getHeard:
		e.env.Send(from, e.others(from.Node))
	case WhoReports:
		e.env.Send(from, e.reporting())
	case report:
		e.send(m.status)
		if e.Roll != nil {
			e.keepRoll()
		}
		maps.DeleteFunc(e.heard, func(_ model.NodeID, h heard) bool { return e.env.Uptime()-h.at > forgetAfter })
	case *reprisev1.NodeStatus:
		e.note(from, m)
	case *meshpb.StatusNoted:
		if fromJournal && from.Node != e.Mesh.ID() {
			e.noted(m)
		}
	case *meshpb.GetNodeStatuses:
		if fromJournal {
			e.answer(from)
		}
	case *meshpb.GetRoll:
		if fromJournal && e.Roll != nil && m.Sum != e.Roll.Sum() {
			e.env.Send(from, e.Roll.All())
		}
	case *meshpb.Roll:
		if fromJournal && e.Roll != nil {
			e.Roll.Merge(m)
			e.Roll.Save(e.Members.Topology())
		}
	}
}

func (*exchange) Flush() {}

func (e *exchange) send(status *reprisev1.NodeStatus) {
	topology := e.Members.Topology()
	targets := topology.Lanes[model.ControlLane].Replicas
	if !slices.Contains(targets, uint32(e.Mesh.ID())) { // those send their own
		sample := &meshpb.ClockSample{Now: int64(e.env.Now()), ClockId: e.ClockID}
		for _, node := range targets {
			e.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(model.ControlLane)}, sample)
		}
	}
	// The control lane may have moved while this node was away.
	if !e.notedWithin(silentAfter) {
		e.learn(topology)
		others := slices.Clone(e.Seeds)
		for _, node := range topology.Nodes {
			others = append(others, model.NodeID(node.Id))
		}
		targets = append(slices.Clone(targets), uint32(others[e.env.Rand().IntN(len(others))]))
		// A hint and the configuration may differ about a node's address, and either may be right.
		if !e.told && len(e.Hints) > 0 {
			hint := e.Hints[e.env.Rand().IntN(len(e.Hints))]
			e.env.Learn(model.NodeID(hint.Id), hint.MeshAddress)
			targets = append(targets, hint.Id)
		}
	}
	targets = append(e.notePeers(topology), targets...)
	slices.Sort(targets)
	for _, node := range slices.Compact(targets) {
		e.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.PortMonitor}, status)
	}
}

// keepRoll asks the control replicas, to which all nodes report, and one more journal node, which may have outlasted their disks.
func (e *exchange) keepRoll() {
	topology := e.Members.Topology()
	e.Roll.Save(topology)
	ask, other := &meshpb.GetRoll{Sum: e.Roll.Sum()}, topology.Nodes[e.env.Rand().IntN(len(topology.Nodes))]
	for _, node := range append(slices.Clone(topology.Lanes[model.ControlLane].Replicas), other.Id) {
		e.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.PortMonitor}, ask)
	}
}

func (e *exchange) learn(topology *journalpb.Topology) {
	for _, node := range topology.Nodes {
		e.env.Learn(model.NodeID(node.Id), node.MeshAddress)
	}
}

func (e *exchange) note(from actor.Addr, status *reprisev1.NodeStatus) {
	node, standsBy := from.Node.StandsBy()
	reply := &meshpb.StatusNoted{Removed: e.Members.Removed(node)}
	if topology := e.Members.Topology(); !reply.Removed && status.TopologyVersion < topology.Version {
		reply.Topology = topology
	}
	if own := e.Mesh.Credentials(); len(status.JoinedKey) > 0 && !slices.Equal(status.TrustedAuthorities, own.Summary().Trusted) {
		reply.Authorities = own.Authorities()
	}
	e.env.Send(from, reply)
	_, known := e.heard[from.Node]
	switch {
	case standsBy:
		return // The grid's host lists those.
	case from.Node.Role() == model.Journal:
		e.heard[from.Node] = heard{at: e.env.Uptime(), vitals: &reprisev1.NodeStatus{Run: status.Run, DiskStuck: status.DiskStuck, DiskFreeBytes: status.DiskFreeBytes}}
	case proto.Size(status) <= maxStatusBytes:
		e.heard[from.Node] = heard{status: status, at: e.env.Uptime()}
	default:
		return
	}
	if e.Roll != nil && !reply.Removed {
		if e.Roll.Hear(from.Node, status); !known {
			e.Roll.Save(e.Members.Topology())
		}
	}
}

func (e *exchange) noted(m *meshpb.StatusNoted) {
	if m.Removed {
		e.env.Fail(ErrRemoved)
		return
	}
	e.notedAt.Store(int64(time.Since(e.started)))
	if m.Authorities != nil && e.Keys != nil {
		e.Keys.Offer(m.Authorities)
	}
	if m.Topology == nil || !e.Members.Adopt(m.Topology) {
		return
	}
	e.told = true
	e.learn(m.Topology)
	e.env.Send(e.local(actor.PortMain), m.Topology)
	if e.Keep != nil {
		e.Keep(m.Topology)
	}
}

func (e *exchange) reporting() (journals Reporting) {
	journals.Vitals = map[model.NodeID]*reprisev1.NodeStatus{}
	for id, h := range e.heard {
		if h.status == nil && e.env.Uptime()-h.at < reportEvery*3/2 {
			journals.All, journals.Vitals[id] = append(journals.All, id), h.vitals
		}
	}
	return journals
}

func (e *exchange) others(asker model.NodeID) *meshpb.NodeStatuses {
	answer := new(meshpb.NodeStatuses)
	for id, h := range e.heard {
		if h.status == nil {
			continue
		}
		status := proto.CloneOf(h.status)
		status.Node, status.Up = id.String(), e.env.Uptime()-h.at < silentAfter
		answer.Others = append(answer.Others, status)
	}
	if e.Roll != nil && (asker == e.Mesh.ID() || e.hearsAll()) {
		for id, entry := range e.Roll.All().Entries {
			if e.heard[model.NodeID(id)].status == nil {
				answer.Others = append(answer.Others, proto.CloneOf(entry.Status))
			}
		}
	}
	return answer
}

func (e *exchange) answer(to actor.Addr) {
	answer, unheard := e.others(to.Node), e.unheardPeers()
	// Probing waits for other actors, which an actor must not.
	go func() {
		answer.Own = e.Status(context.Background())
		answer.Own.Unheard = unheard
		e.Mesh.Post(to, answer)
	}()
}

package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// The roles that a fault of one node can aim at. A provider is one of the load's own agents.
const (
	leader     = "leader"
	dataLeader = "data-leader"
	follower   = "follower"
	worker     = "worker"
	agent      = "agent"
	provider   = "provider"
)

const (
	// takesEffect lets an injected fault reach what was already under way.
	takesEffect = 200 * time.Millisecond
	// noticesFull is how long a node may take to see that its disk is nearly full.
	noticesFull = 2 * time.Second
)

type (
	script     func(*Stage, context.Context) error
	nodeScript func(*Stage, context.Context, model.NodeID) error
)

var (
	storing = []string{leader, dataLeader, follower, worker}
	anyRole = []string{leader, dataLeader, follower, worker, agent, provider}
)

// ofOneNode holds the faults that are written KIND:ROLE.
var ofOneNode = map[string]struct {
	run   nodeScript
	roles []string
}{
	"kill":         {injected(workload.Kill), anyRole},
	"pause":        {injected(workload.Pause), anyRole},
	"isolate":      {injected(workload.Isolate), anyRole},
	"slow":         {injected(workload.Slow), anyRole},
	"cut-link":     {(*Stage).cutLink, []string{dataLeader, follower, worker}},
	"cut-peers":    {(*Stage).cutPeers, []string{leader, dataLeader}},
	"cut-workers":  {cutFrom(model.Worker), []string{leader, dataLeader}},
	"cut-agents":   {cutFrom(model.Agent), []string{leader, dataLeader}},
	"clock-ahead":  {skewed(year), []string{leader, follower, worker, agent}},
	"clock-behind": {skewed(-time.Hour), []string{leader, follower, worker, agent}},
	"revoke":       {(*Stage).revoke, []string{leader, follower, worker, agent}},
	"slow-disk":    {injected(workload.SlowDisk), storing},
	"wipe":         {(*Stage).wipe, []string{leader, dataLeader, follower, worker, agent}},
	"lose":         {(*Stage).lose, storing},
	"blink":        {(*Stage).blink, storing},
	"roll-back":    {(*Stage).rollBack, storing},
	"flip":         {(*Stage).flip, storing},
	"rot":          {(*Stage).rot, storing},
	"full":         {(*Stage).full, storing},
}

// ofSeveral holds the other faults.
var ofSeveral = map[string]script{
	"restart-all":           (*Stage).restartAll,
	"forget-wiped":          func(s *Stage, ctx context.Context) error { return s.forget(ctx, false) },
	"forget-rolled-back":    func(s *Stage, ctx context.Context) error { return s.forget(ctx, true) },
	"full-journals":         func(s *Stage, ctx context.Context) error { return s.fullJournals(ctx, nearlyFull) },
	"full-to-the-brim":      func(s *Stage, ctx context.Context) error { return s.fullJournals(ctx, 0) },
	"clocks-ahead":          allSkewed(year),
	"clocks-behind":         allSkewed(-time.Hour),
	"restart-clocks-ahead":  (*Stage).restartAhead,
	"renew-all":             (*Stage).renewAll,
	"clock-behind-and-down": (*Stage).behindAndDown,
	"gone-then-restart":     (*Stage).goneThenRestart,
	"gone-in-power-cut":     (*Stage).goneInPowerCut,
	"during-add-lane":       reshaping((*Stage).addLane),
	"during-move":           reshaping((*Stage).move),
	"during-grow":           reshaping((*Stage).grow),
	"during-drain":          reshaping((*Stage).drain),
	"during-replace":        reshaping((*Stage).replace),
	"kill-zone":             ofZone(workload.Kill),
	"pause-zone":            ofZone(workload.Pause),
	"drain-and-kill-zone":   (*Stage).drainAndKillZone,
	"isolate-zone":          ofZone(workload.Isolate),
	Repair:                  reshaping((*Stage).repair),
	sparesJoin:              (*Stage).addSpares,
	"wipe-workers":          (*Stage).wipeWorkers,
	"stall-telemetry":       (*Stage).stallTelemetry,
	"full-telemetry":        (*Stage).fullTelemetry,
	"outage":                (*Stage).outage,
	"overlapping-outages":   (*Stage).overlappingOutages,
}

// All lists every fault.
func All() []string {
	names := slices.Collect(maps.Keys(ofSeveral))
	for kind, fault := range ofOneNode {
		for _, role := range fault.roles {
			names = append(names, kind+":"+role)
		}
	}
	slices.Sort(names)
	return names
}

// Check says why a name is no fault's.
func Check(name string) error {
	_, err := parse(name)
	return err
}

// NeedsMounts reports whether a fault fills disks, for which each node needs one of its own.
func NeedsMounts(name string) bool { return strings.HasPrefix(name, "full") }

func restartsSeveral(name string) bool {
	return strings.HasPrefix(name, "restart") || strings.HasPrefix(name, "forget") || strings.HasPrefix(name, "gone") || name == Repair || NeedsZones(name)
}

func parse(name string) (script, error) {
	if run := ofSeveral[name]; run != nil {
		return run, nil
	}
	kind, role, _ := strings.Cut(name, ":")
	if !slices.Contains(ofOneNode[kind].roles, role) {
		return nil, fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(All(), ", "))
	}
	return func(s *Stage, ctx context.Context) error {
		if s.fault.Single = true; role == provider {
			return s.failProvider(ctx, kind)
		}
		id, err := s.pick(ctx, role)
		if err != nil {
			return err
		}
		s.fault.Node = id.String()
		return ofOneNode[kind].run(s, ctx, id)
	}, nil
}

func injected(kind string) nodeScript {
	return func(s *Stage, ctx context.Context, id model.NodeID) error {
		return s.during(ctx, kind, id, func() error {
			if kind == workload.Isolate {
				s.silent(ctx, true, id)
			} else {
				s.hold(ctx)
			}
			return s.goesOn(ctx)
		})
	}
}

func (s *Stage) failProvider(ctx context.Context, kind string) error {
	n := s.Random.IntN(len(s.AgentNodes))
	p := s.Load.Providers[n]
	s.fault.Node = p.Name
	switch kind {
	case workload.Kill:
		p.Kill()
		s.hold(ctx)
		return p.Start()
	case workload.Pause:
		defer p.Pause()()
		s.hold(ctx)
		return nil
	default:
		return injected(kind)(s, ctx, s.AgentNodes[n])
	}
}

// cutLink parts a node from the control lane's leader, or if it is that leader, from a follower.
func (s *Stage) cutLink(ctx context.Context, id model.NodeID) error {
	other, err := s.pick(ctx, leader)
	if err == nil && other == id {
		other, err = s.pick(ctx, follower)
	}
	if err != nil {
		return err
	}
	defer s.Injector.Cut(id, other)()
	s.hold(ctx)
	return s.goesOn(ctx)
}

// restartAfter kills nodes, changes their disks, and starts them again.
func (s *Stage) restartAfter(ctx context.Context, change func(model.NodeID) error, nodes ...model.NodeID) error {
	if err := forEach(nodes, s.Cluster.Kill, change); err != nil {
		return err
	}
	load.Sleep(ctx, s.Hold/2)
	return forEach(nodes, s.Cluster.StartNode)
}

func (s *Stage) wipe(ctx context.Context, id model.NodeID) error {
	return s.restartAfter(ctx, s.empty, id)
}

// blink brings a node back empty at once, while its peers still act on what it last told them.
func (s *Stage) blink(ctx context.Context, id model.NodeID) error {
	defer s.hold(ctx)
	return forEach([]model.NodeID{id}, s.Cluster.Kill, s.empty, s.Cluster.StartNode)
}

func (s *Stage) wipeWorkers(ctx context.Context) error {
	return s.restartAfter(ctx, s.empty, s.nodes(model.Worker)...)
}

func (s *Stage) restartAll(ctx context.Context) error {
	return s.restartAfter(ctx, unchanged, s.Cluster.Nodes()...)
}

func (s *Stage) rollBack(ctx context.Context, id model.NodeID) error {
	if err := s.backUp(id); err != nil {
		return err
	}
	load.Sleep(ctx, s.Hold/2)
	return s.restartAfter(ctx, s.restore, id)
}

func (s *Stage) flip(ctx context.Context, id model.NodeID) error {
	return s.restartAfter(ctx, s.flipBytes, id)
}

func (s *Stage) rot(ctx context.Context, id model.NodeID) error {
	defer s.hold(ctx)
	if id.Role() == model.Journal && !slices.Contains(s.rotten, id) {
		s.rotten = append(s.rotten, id)
	}
	return s.flipBytes(id)
}

// restartRotten has one node read its damaged log, and repair it from its peers.
func (s *Stage) restartRotten(ctx context.Context) error {
	id := s.rotten[0]
	s.rotten, s.fault.Node, s.fault.Single = s.rotten[1:], id.String(), true
	return s.restartAfter(ctx, unchanged, id)
}

func unchanged(model.NodeID) error { return nil }

// forget is the case that defeats plain Raft. Inputs are saved on two replicas of
// three; one of those goes down, and the other comes back without them. With the
// third, it would make a majority that overwrites them, so both must stay silent.
func (s *Stage) forget(ctx context.Context, rolledBack bool) error {
	journals := s.nodes(model.Journal)
	if len(journals) != 3 || s.Cluster.Replicas != 3 {
		return errors.New("this fault needs three journal nodes that each hold every lane")
	}
	survivor, err := s.pick(ctx, leader)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(journals, func(id model.NodeID) bool { return id == survivor })
	first := s.Random.IntN(2)
	forgetful, behind, lose := others[first], others[1-first], s.empty
	if s.fault.Node = forgetful.String(); rolledBack {
		if err := s.backUp(forgetful); err != nil {
			return err
		}
		lose = s.restore
	}
	if err := s.during(ctx, workload.Isolate, behind, func() error {
		s.hold(ctx)
		return errors.Join(s.Cluster.Kill(forgetful), s.Cluster.Kill(survivor), lose(forgetful))
	}); err != nil {
		return err
	}
	if err := s.Cluster.StartNode(forgetful); err != nil {
		return err
	}
	load.Sleep(ctx, takesEffect)
	s.silent(ctx, true, others...)
	return s.Cluster.StartNode(survivor)
}

func (s *Stage) full(ctx context.Context, id model.NodeID) error {
	return s.whileFull([]model.NodeID{id}, 0, func() { s.hold(ctx) })
}

func (s *Stage) fullTelemetry(ctx context.Context) error {
	s.fault.Single = true // It has no more right to stall a route.
	return s.whileFull(s.nodes(model.Worker), 0, func() { s.hold(ctx) })
}

func (s *Stage) fullJournals(ctx context.Context, room uint64) error {
	journals := s.nodes(model.Journal)
	return s.whileFull(journals, room, func() {
		load.Sleep(ctx, noticesFull)
		s.silent(ctx, false, journals...)
	})
}

func (s *Stage) stallTelemetry(ctx context.Context) error {
	s.fault.Single = true
	stall := func() error { s.hold(ctx); return nil }
	for _, id := range s.nodes(model.Worker) {
		others := stall
		stall = func() error { return s.during(ctx, workload.SlowDisk, id, others) }
	}
	return stall()
}

func (s *Stage) outage(ctx context.Context) error {
	p := s.Load.Providers[0]
	s.fault.Node, s.fault.Single = p.Name, true
	p.Fail(load.AllDevices)
	s.hold(ctx)
	p.Fail(0)
	return nil
}

func (s *Stage) overlappingOutages(ctx context.Context) error {
	s.fault.Single = true
	for _, down := range [][2]uint32{
		{load.TwoDevices, 0}, {load.AllDevices, 0}, {load.AllDevices, load.AllDevices},
		{0, load.TwoDevices}, {load.AllDevices, load.TwoDevices}, {0, 0},
	} {
		for n, p := range s.Load.Providers {
			p.Fail(down[n])
		}
		load.Sleep(ctx, s.Hold/4)
	}
	return nil
}

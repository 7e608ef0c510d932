package agent

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

// An agent's process is a [Standby] and an [Agent] in turn. Each ends by failing its node, with a cause that says what comes next.

const (
	// A process that insists makes a claim if no grid answers for answerPatience, and evicts a holder that has not been heard for aliveWithin.
	answerPatience, aliveWithin = 1500 * time.Millisecond, time.Second
	// refusalPatience outlasts what only looks like a refusal: a grid that is catching up, or terms that are on their way.
	refusalPatience = 5 * time.Second
	// drainedFor is how long a drained process says so.
	drainedFor = 30 * time.Minute
)

// These end a Standby for good.
var (
	ErrTooEarly = errors.New("an agent can have a standby only once the upgrade is complete; run `reprise cluster finalize` first")
	ErrOutdated = errors.New("the agent that has these devices runs the last release, which cannot have a standby; upgrade it first, between its windows")
)

// Displaced ends an Agent that has been in charge. Unless it has handed over, it is ErrSuperseded.
type Displaced struct {
	Incarnation uint64
	// MayStandBy is false under rules that have no standbys.
	MayStandBy bool
	// Drained says that it has handed over at an operator's wish.
	HandedOver, Drained bool
}

func (d *Displaced) Error() string {
	if d.HandedOver {
		return "this agent has handed over its windows"
	}
	return ErrSuperseded.Error()
}

// Is implements errors.Is.
func (d *Displaced) Is(target error) bool { return target == ErrSuperseded && !d.HandedOver }

// Refused ends an Agent that has never been in charge. It is ErrSuperseded.
type Refused struct {
	// Holder is the incarnation that the grid names instead, or 0.
	Holder uint64
}

func (*Refused) Error() string { return ErrSuperseded.Error() }

// Is implements errors.Is.
func (*Refused) Is(target error) bool { return target == ErrSuperseded }

// Turn ends a Standby whose process is to start an Agent.
type Turn struct {
	// Claim is nil if that is to evict whoever has the devices.
	Claim *journalpb.Claim
	// TakesTerms says that the grid is known to.
	TakesTerms bool
	// Unanswered says that no grid has said that the devices are free, so the claim may well fail.
	Unanswered bool
}

func (*Turn) Error() string { return "it is this standby's turn" }

// Candidate describes a process that is not in charge.
type Candidate struct {
	Machine, Release string
	// Devices are those that it would offer. Unless it insists, it stands by for no holder that has others. With nil, it does not look.
	Devices []*reprisev1.Device
	// Insists is for one that was not started as a standby. It has a holder that lives hand over to it, and evicts any other.
	Insists bool
	// Ended is an incarnation that its Trace shows to have ended, or 0.
	Ended uint64
	// Was is how its last time in charge ended, or nil.
	Was *Displaced
	// named is the holder of which its last refusal told it.
	named *uint64
	// refusals counts its claims in a row that have failed.
	refusals int
}

// GoesOnAfter takes the cause with which a turn's Agent has ended, and reports whether the process is to stand by again.
func (c *Candidate) GoesOnAfter(turn *Turn, cause error) bool {
	// More refusals of a claim to devices that stay free show that the start itself is at fault.
	const mostRefusals = 3
	refused, wasRefused := errors.AsType[*Refused](cause)
	if wasRefused && turn.Unanswered {
		c.named = &refused.Holder
		return refused.Holder != 0 || turn.Claim.Incarnation != 0 // or else nobody was in its way
	}
	c.Insists, c.Ended = false, 0
	if displaced, wasInCharge := errors.AsType[*Displaced](cause); wasInCharge {
		c.Was, c.refusals = displaced, 0
		return displaced.MayStandBy
	} else if !wasRefused || turn.Claim == nil {
		return false
	}
	if c.refusals++; refused.Holder != turn.Claim.Incarnation { // It has merely lost a race.
		c.refusals = 0
	}
	return c.refusals < mostRefusals
}

// lacks names one of those devices that it would not offer, if any.
func (c *Candidate) lacks(devices []*reprisev1.Device) string {
	own := make(map[string]reprisev1.Domain, len(c.Devices))
	for _, d := range c.Devices {
		own[d.Name] = d.Domain
	}
	for _, d := range devices {
		if own[d.Name] != d.Domain {
			return d.Name
		}
	}
	return ""
}

// Standby is the actor at actor.PortMain of a process that waits for an agent's devices. It has no driver.
type Standby struct {
	env       actor.Env
	topology  *journalpb.Topology
	candidate Candidate
	started   time.Duration
	// answers counts the grid's. The first came at the uptime answeredAt, and the last that refused nothing at acceptedAt.
	answers                uint64
	answeredAt, acceptedAt time.Duration
	// demands is the incarnation that it has asked to hand over.
	demands uint64
	// compared is the latest one whose devices it has heard of, and isUnfit says that it lacks one of those.
	compared uint64
	isUnfit  bool
	over     bool
	// starting says that it only tells the grid so.
	starting bool
}

// NewStandby starts one.
func NewStandby(env actor.Env, topology *journalpb.Topology, candidate Candidate) *Standby {
	env.After(0, heartbeat{})
	return &Standby{env: env, topology: topology, candidate: candidate, started: env.Uptime()}
}

// NewStarter starts one whose turn has come. While its process checks its devices, it keeps their windows waiting.
func NewStarter(env actor.Env, topology *journalpb.Topology, candidate Candidate) *Standby {
	s := NewStandby(env, topology, Candidate{Machine: candidate.Machine, Release: candidate.Release})
	s.starting = true
	return s
}

// Receive implements actor.Actor.
func (s *Standby) Receive(from actor.Addr, msg any) {
	if s.over {
		return
	}
	switch m := msg.(type) {
	case heartbeat:
		s.ask()
	case stall.Ask:
		s.env.Send(from, stall.Mark{What: "its watch as a standby", At: s.answers, Cause: "no grid answers, so it cannot take over; check lane 0, and the links to its nodes"})
	case *journalpb.Topology:
		s.topology = m
	case *meshpb.Holder:
		if from.Node.Role() == model.Journal && !s.starting {
			s.hear(m)
		}
	}
}

// Flush implements actor.Actor.
func (*Standby) Flush() {}

func (s *Standby) end(cause error) {
	s.over = true
	s.env.Fail(cause)
}

func (s *Standby) ask() {
	waited, c := s.env.Uptime()-s.started, s.candidate
	if c.Insists && s.answers == 0 && waited >= answerPatience {
		// A follower may still pass that on, and the grid grants it only if the devices are free.
		s.end(&Turn{Claim: &journalpb.Claim{Incarnation: *cmp.Or(c.named, &c.Ended)}, Unanswered: true})
		return
	}
	ask := &meshpb.StandBy{Standby: &reprisev1.Standby{Machine: c.Machine, Release: c.Release}, Demands: s.demands, Starting: s.starting}
	ask.Compares, ask.Compared, ask.Unfit = c.Devices != nil && !c.Insists, s.compared, s.isUnfit
	if c.Was != nil {
		ask.Was, ask.Standby.Drained = c.Was.Incarnation, c.Was.Drained && waited < drainedFor
	}
	for _, replica := range s.topology.GetLanes()[model.ControlLane].GetReplicas() {
		s.env.Send(actor.Addr{Node: model.NodeID(replica), Port: actor.PortGrid}, ask)
	}
	s.env.After(heartbeatInterval, heartbeat{})
}

// compare keeps it from a takeover that would remove a device, and so cancel that one's bookings.
// A former holder lives on, since a service manager would start it again as one that insists.
func (s *Standby) compare(holder *meshpb.Holder) {
	lacked := s.candidate.lacks(holder.Devices)
	if s.compared, s.isUnfit = holder.Incarnation, lacked != ""; !s.isUnfit {
		return
	}
	cause := fmt.Errorf("this process lacks %s, so it cannot stand by; give it that device, or to remove the device and its bookings, start it without --standby", lacked)
	if s.candidate.Was == nil {
		s.end(cause)
	} else {
		s.env.Log().Warn(cause.Error())
	}
}

func (s *Standby) hear(holder *meshpb.Holder) {
	if holder.TooEarly && rules.Named(s.topology.GetSemantics()).HandsOverWindows() {
		return // That grid is behind.
	}
	if len(holder.Devices) > 0 {
		s.compare(holder)
	}
	if s.isUnfit {
		s.answers++
		return
	}
	now, silence := s.env.Uptime(), time.Duration(holder.SilentFor)
	if s.answers++; s.answers == 1 {
		s.answeredAt, s.acceptedAt = now, now
	}
	evicts := s.candidate.Insists && s.demands == 0
	switch refused := holder.TooEarly || holder.Outdated; {
	case holder.Vacant || holder.Incarnation != 0 && holder.Incarnation == s.candidate.Ended:
		s.end(&Turn{Claim: &journalpb.Claim{Incarnation: holder.Incarnation}, TakesTerms: true})
	case evicts && (refused || silence >= aliveWithin):
		s.end(&Turn{TakesTerms: !holder.TooEarly})
	case refused && now-s.acceptedAt < refusalPatience:
	case holder.TooEarly:
		s.end(ErrTooEarly)
	case holder.Outdated:
		s.end(fmt.Errorf("%s: %w", s.env.Self().Node, ErrOutdated))
	default:
		if s.acceptedAt = now; evicts && silence < now-s.answeredAt {
			s.env.Log().Info("another process has the devices, and is asked to finish its commands and hand over; to leave them with it, start this one with --standby")
			s.demands = holder.Incarnation
		}
	}
}

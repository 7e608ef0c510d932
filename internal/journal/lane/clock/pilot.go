package clock

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Pilot sets logical time for the one term in which a replica leads. Its methods take the last seal and topology that were proposed.
type Pilot struct {
	env      actor.Env
	log      *logbook.Log
	keeper   *Keeper
	helm     helm
	calendar calendar
	// outrun says that most clocks were far ahead of logical time when it last knew them.
	outrun bool
}

// Lead begins a term.
func (k *Keeper) Lead() *Pilot {
	return &Pilot{env: k.env, log: k.log, keeper: k, helm: helm{logicalClock: &k.logical}}
}

// Now returns the time to tell an agent, or false if none may be told yet.
func (p *Pilot) Now() (model.Time, bool) {
	if !p.helm.steered {
		return 0, false
	}
	p.keeper.watchForSleep()
	return p.keeper.logical.now(p.env.Uptime()), !p.keeper.sleep.waking
}

// Next returns the time of the next seal, or false while nothing can say what it is.
func (p *Pilot) Next(seal model.Seal, topology *journalpb.Topology) (model.Time, bool) {
	wall, uptime := p.wallTime(seal, topology)
	slept := &p.keeper.sleep
	if slept.waking && !wall.known {
		return 0, false
	}
	first := !p.helm.steered || slept.waking
	slept.waking = false
	now, known := p.helm.steer(wall, seal.Time, uptime)
	if late := now + model.Time(handoverLeeway); wall.known {
		p.outrun = wall.least > late && p.keeper.clocks.mostAhead(late, p.ownClock(), uptime)
	}
	if known && first {
		p.keeper.tell()
	}
	return now, known
}

// Doubted reports whether the time went on from a stop and most clocks have not met it since, or whether most have stepped far ahead of it.
func (p *Pilot) Doubted() bool { return p.helm.doubted || p.outrun }

// LeaptSince reports whether logical time has been set forward since a seal, under this leader or an earlier one.
func (p *Pilot) LeaptSince(seal model.Seal) bool { return seal.Time != 0 && p.helm.leaptTo > seal.Time }

func (p *Pilot) ownClock() ownClock { return ownClock{p.env.Self().Node, p.keeper.id, p.env.Now()} }

// Inherit keeps the doubt of an earlier leader's seal until the clocks are known. One that must last longer comes with logical time itself.
func (p *Pilot) Inherit(seal model.Seal) { p.outrun = seal.Doubted }

func (p *Pilot) wallTime(seal model.Seal, topology *journalpb.Topology) (wallTime, time.Duration) {
	p.keeper.watchForSleep()
	uptime := p.env.Uptime()
	wall := p.helm.consult(p.keeper.clocks, topology.Lanes[model.ControlLane].Replicas, p.ownClock(), seal.Time, uptime)
	wall.vouched = max(model.Time(topology.TrueTime), p.keeper.sleep.vouched)
	return p.consultCalendar(seal, p.helm.await(wall, uptime), uptime), uptime
}

// WrongClocks lists the clocks that differ from logical time, in order of node.
func (p *Pilot) WrongClocks() (wrong []*meshpb.WrongClock) {
	for _, node := range slices.Sorted(maps.Keys(p.keeper.clocks)) {
		w := p.keeper.clocks[node]
		if ahead := w.offsets[len(w.offsets)-1] - p.keeper.logical.offset; w.wrong && w.heard-w.rightAt >= wrongFor && time.Duration(ahead).Abs() > wrongBy {
			wrong = append(wrong, &meshpb.WrongClock{Node: uint32(node), Ahead: int64(ahead)})
		}
	}
	return wrong
}

// Problems says once what most clocks have in common, and names each clock that differs from that too.
func (p *Pilot) Problems(seal model.Seal, topology *journalpb.Topology) (problems []string) {
	if !p.helm.steered {
		return nil
	}
	wall, uptime := p.wallTime(seal, topology)
	now := p.keeper.logical.now(uptime)
	common := time.Duration(wall.nearest(now) - now)
	switch {
	case common > wrongBy && p.helm.behind:
		var held string
		if seal.Doubted {
			held = ", so no device runs"
		}
		problems = append(problems, fmt.Sprintf("most journal nodes' clocks are %s logical time%s; set them right, or it jumps to them in %v; "+
			"if they are right, run `reprise cluster accept-clocks`",
			aheadOrBehind(common), held, max(0, p.helm.jumpsIn(common, uptime)).Round(time.Second)))
	case seal.Doubted && wall.partial && time.Duration(wall.most-now) > handoverLeeway:
		problems = append(problems, "the journal nodes' clocks disagree, and nothing shows which is right, so no device runs; "+
			"set them right, or start the journal node that is down")
	case seal.Doubted && wall.known && wall.isReset(now):
		problems = append(problems, fmt.Sprintf("most journal nodes' clocks are %s logical time, so no device runs; set them right; "+
			"if they are right, run `reprise cluster accept-clocks`", aheadOrBehind(common)))
	case common < -wrongBy && seal.Doubted:
		problems = append(problems, fmt.Sprintf("most journal nodes' clocks are %s logical time, so no device runs for up to %v; set them right",
			aheadOrBehind(common), settingWait))
	case common < -wrongBy:
		problems = append(problems, fmt.Sprintf("most journal nodes' clocks are %s logical time; it runs %d%% slow until they are set right or catch up",
			aheadOrBehind(common), 100/steerOneIn))
	}
	for _, w := range p.WrongClocks() {
		if ahead := time.Duration(w.Ahead); (ahead - common).Abs() > wrongBy {
			problems = append(problems, fmt.Sprintf("%s: its clock is %s logical time; check its time service", model.NodeID(w.Node), aheadOrBehind(ahead)))
		}
	}
	return problems
}

func aheadOrBehind(ahead time.Duration) string {
	if ahead < 0 {
		return ahead.Abs().Round(time.Second).String() + " behind"
	}
	return ahead.Round(time.Second).String() + " ahead of"
}

// Package hosting is the part of the grid that places submitted scripts on runners. It is pure.
//
// It counts time in ticks, of which an epoch has one if it begins a new second. So an outage of the cluster is a single tick,
// and neither ends a turn nor uses up a time limit. Only a runner's report or its silence frees cores, and never the end of a job.
// journal/runners.md has the reasons.
package hosting

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/queue"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// MaxCrashes in a row, with no progress between them, fail a job. The runner of its next turn sees to that.
	MaxCrashes = 5
	// A runner that holds scripts, or is in doubt, is given up after silentTicks.
	silentTicks = 5
	tick        = model.Time(1e9)
)

// Jobs is what a pool needs of the grid.
type Jobs interface {
	// Standing says whether a job is running, and whether a recovery has set it back.
	Standing(job uint64) (running, setBack bool)
	Log(*reprisev1.Placement)
	Rules() rules.Set
}

// Pool has the runners and their scripts. The zero value is empty.
type Pool struct {
	runners btree.Map[uint32, *journalpb.HostingRunner]
	scripts btree.Map[uint64, *journalpb.HostedScript]
	// uses has the cores' time that each researcher has lately had.
	uses queue.Queue
	// changed lasts until the end of its epoch.
	changed bool
}

// Add makes a job's script wait for a runner.
func (p *Pool) Add(job uint64, owner string, needs *reprisev1.Hosting) {
	p.scripts.Set(job, &journalpb.HostedScript{Job: job, Owner: owner, Needs: needs})
	p.changed = true
}

// Hear takes a runner's report.
func (p *Pool) Hear(report *journalpb.RunnerReport, jobs Jobs) {
	offer := report.GetOffer()
	if report.GetBarred() && offer.GetNode() != 0 {
		p.drop(offer.Node, "was removed or revoked", false, jobs)
		return
	}
	r, known := p.runners.Get(offer.GetNode())
	if offer.GetNode() == 0 || known && offer.Started < r.Offer.Started {
		return
	}
	if !known || !bytes.Equal(r.Offer.SecretHash, offer.SecretHash) {
		p.drop(offer.Node, "started again", true, jobs)
		r, p.changed = &journalpb.HostingRunner{Offer: offer}, true
		p.runners.Set(offer.Node, r)
	}
	r.Silent = 0 // One that was in doubt gets scripts again from the next tick.
	for _, turn := range report.Turns {
		if s, _ := p.scripts.Get(turn.Job); s.GetRunner() == offer.Node && s.Turn == turn.Turn {
			p.hearOf(s, r.Offer, turn, jobs)
		}
	}
	if report.Leaving {
		p.drop(offer.Node, "left", false, jobs)
	}
}

func (p *Pool) hearOf(s *journalpb.HostedScript, at *journalpb.RunnerOffer, turn *journalpb.TurnReport, jobs Jobs) {
	if s.Offered = false; turn.Progressed {
		s.Crashes, s.Kind = 0, environmentFor(s, at).GetKind()
	}
	switch {
	case turn.Over && turn.Crash != "":
		p.unseat(s, turn.Crash, true, jobs)
	case turn.Over:
		p.unseat(s, "it is done", false, jobs)
		p.scripts.Delete(s.Job)
	}
}

func (p *Pool) unseat(s *journalpb.HostedScript, why string, crashed bool, jobs Jobs) {
	jobs.Log(placementOf(s, why))
	if crashed && !s.Offered {
		s.Crash, s.Rest, s.Crashes = why, min(s.Crashes, MaxCrashes), s.Crashes+1
	}
	s.Runner, s.Offered, p.changed = 0, false, true
}

func placementOf(s *journalpb.HostedScript, ended string) *reprisev1.Placement {
	return &reprisev1.Placement{Job: s.Job, Runner: model.NodeID(s.Runner).String(), Turn: s.Turn, Ended: ended}
}

// drop forgets a runner. Its crash counts against the scripts that it had begun, since one of them may be the cause.
func (p *Pool) drop(node uint32, what string, crashed bool, jobs Jobs) {
	p.runners.Delete(node)
	for _, s := range p.scripts.Scan {
		if s.Runner == node {
			p.unseat(s, fmt.Sprintf("%s %s", model.NodeID(node).String(), what), crashed, jobs)
		}
	}
}

// EndEpoch comes after an epoch's inputs. before is the time of the epoch before.
func (p *Pool) EndEpoch(before, now model.Time, jobs Jobs) {
	ticks := before/tick != now/tick
	if !ticks && !p.changed {
		return
	}
	if p.uses.Advance(now); ticks {
		p.tick(now, jobs)
	}
	p.place(jobs)
	p.changed = false
}

func (p *Pool) tick(now model.Time, jobs Jobs) {
	busy := map[uint32]bool{}
	for _, s := range p.scripts.Scan {
		if s.Rest -= min(s.Rest, 1); s.Runner == 0 {
			continue
		}
		if busy[s.Runner] = true; !s.Offered {
			s.Seconds++
		}
		p.uses.Charge(p.account(s.Owner), model.Time(s.Needs.Cores)*tick, now)
	}
	lost := false
	for _, r := range p.runners.Values() {
		if !busy[r.Offer.Node] && r.Silent == 0 {
			continue
		}
		if r.Silent++; r.Silent > silentTicks {
			p.drop(r.Offer.Node, "fell silent", true, jobs)
			lost = lost || busy[r.Offer.Node]
		}
	}
	if lost && jobs.Rules().OffersTurns() {
		// Idle runners journal nothing, so any number may be dead too. Each must now speak before it gets a script.
		for node, r := range p.runners.Scan {
			if !busy[node] {
				r.Silent = max(r.Silent, 1)
			}
		}
	}
}

func (p *Pool) account(owner string) *queue.Account { return p.uses.User(owner, owner) }

// Placements returns a runner and its scripts, or with 0, all runners and theirs.
func (p *Pool) Placements(node uint32) *journalpb.Placements {
	return p.list(func(runner uint32) bool { return runner != 0 && (node == 0 || runner == node) })
}

func (p *Pool) list(wanted func(runner uint32) bool) *journalpb.Placements {
	return proto.CloneOf(&journalpb.Placements{
		Runners: slices.DeleteFunc(p.runners.Values(), func(r *journalpb.HostingRunner) bool { return !wanted(r.Offer.Node) }),
		Scripts: slices.DeleteFunc(p.scripts.Values(), func(s *journalpb.HostedScript) bool { return !wanted(s.Runner) }),
	})
}

// Save adds the pool to a grid's state. An empty one adds nothing.
func (p *Pool) Save(state *journalpb.GridState) {
	all := p.list(func(uint32) bool { return true })
	state.Runners, state.Scripts, state.CoreUses = all.Runners, all.Scripts, p.uses.Save()
}

// Load takes what Save added, and reports whether that is sound.
func (p *Pool) Load(state *journalpb.GridState) bool {
	p.uses.Advance(model.Time(state.Time))
	sound := p.uses.Load(state.CoreUses)
	for _, r := range state.Runners {
		p.runners.Set(r.Offer.GetNode(), r)
		sound = sound && r.Offer != nil
	}
	for _, s := range state.Scripts {
		_, known := p.runners.Get(s.Runner)
		p.scripts.Set(s.Job, s)
		sound = sound && s.Needs != nil && (known || s.Runner == 0)
	}
	return sound
}

package grid

import (
	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// removeAgents leaves each agent's devices and windows as they are, for a successor to take before its silence is noticed.
func (g *Grid) removeAgents(removed *journalpb.RemovedAgents) reprisev1.Reason {
	if !g.Rules().FreesProviders() {
		return reprisev1.Reason_REASON_DOMAIN_BREACH
	}
	for _, node := range removed.Nodes {
		if a, known := g.agents.Get(model.NodeID(node)); known && !a.gone() {
			a.incarnation = 0
			g.touchAgent(a)
		}
	}
	return accepted
}

// gone reports whether no process speaks for the agent any more.
func (a *agent) gone() bool { return a.incarnation == 0 }

// succeed gives a starting agent the devices of its provider's removed one, which makes its start a restart.
func (g *Grid) succeed(a *agent, provider string) (succeeds bool) {
	for _, before := range g.agents.Values() {
		if before == a || before.provider != provider {
			continue
		}
		for _, d := range before.devices {
			if d.agent = a; !g.Rules().LeasesWindows() {
				a.added = append(a.added, d.allHeld()...)
			}
		}
		a.devices, a.tenure, succeeds = append(a.devices, before.devices...), before.tenure, true
		before.devices, before.added, before.provider, before.tenure = nil, nil, "", tenure{}
	}
	return succeeds
}

// lastWord returns what a start says of the commands of the incarnation that it replaces, or nil. Another's trace proves nothing.
func (a *agent) lastWord(successor uint64, start *journalpb.AgentStart) *journalpb.Started {
	if a.gone() || a.incarnation == successor || a.incarnation != start.Predecessor.GetIncarnation() {
		return nil
	}
	return &journalpb.Started{Incarnation: a.incarnation, ThroughEpoch: start.Predecessor.ThroughEpoch}
}

// tellSilenced passes that to the jobs which have lost windows to the agent's silence, since they may still await those windows' commands.
func (g *Grid) tellSilenced(a *agent, started *journalpb.Started) {
	if started == nil {
		return
	}
	var faults btree.Set[uint64]
	for _, d := range a.devices {
		for _, id := range d.down {
			faults.Insert(id)
		}
	}
	for _, id := range faults.Keys() {
		f, known := g.faults.Get(id)
		if !known || f.info.Reason != reprisev1.Reason_REASON_AGENT_SILENT {
			continue
		}
		for _, affected := range f.info.Affected {
			if j := g.job(model.JobID(affected.Job)); affected.Revoked > 0 && j != nil && j.live() {
				g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Started{Started: started}}, j.parts...)
			}
		}
	}
}

// tellOrphaned passes it on for the windows that have run out since that incarnation last spoke, as nobody will close those.
func (g *Grid) tellOrphaned(losses []loss, started *journalpb.Started) {
	if started == nil || !g.Rules().AnswersOrphans() {
		return
	}
	for _, l := range losses {
		if p := g.parts[l.cell]; p != nil && l.missed {
			g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Orphaned{Orphaned: &journalpb.Orphaned{Id: l.id, Started: started}}}, p)
		}
	}
}

// tellSuccession names an agent to every part that holds a window on its devices, or shares one.
// The results of those windows then wait for this epoch, before which their lanes would refuse them.
func (g *Grid) tellSuccession(a *agent) {
	var holders btree.Map[model.CellID, *part]
	for _, d := range a.devices {
		for _, r := range d.allHeld() {
			g.preserve(r.part)
			holders.Set(r.part.cell, r.part)
			if r.status != granted {
				continue
			}
			if r.epoch = g.Epoch(); r.spread {
				g.tellSharers(r, &journalpb.Shared{End: int64(r.End)})
			}
			g.announce(r)
			g.introduce(r)
		}
	}
	news := &journalpb.Succession{Provider: a.provider, Agent: uint32(a.node)}
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Succession{Succession: news}}, holders.Values()...)
}

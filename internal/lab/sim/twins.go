package sim

import (
	"time"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	twinsEvery = 5
	// twinPort is where an agent's second process runs. The cluster knows a process only by its address.
	twinPort = actor.PortGateway
)

// scheduleTwins starts each agent again while its first process lives, in some seeds.
func (w *world) scheduleTwins() {
	if w.calm || w.seed%twinsEvery != 1 || w.cutsOneSide() || w.losesAMachine() || w.hasRivals() {
		return
	}
	for provider := range w.agents {
		at, delay, cut := w.between(0, faultsFor), w.between(0, time.Second), pick[time.Duration](w.rand, 0, 1500, 4000)*time.Millisecond
		w.net.After(at, func() { w.replaceAgent(provider, delay, cut) })
		w.faultsEnd = max(w.faultsEnd, at+max(delay, cut))
	}
}

// replaceAgent cuts an agent's process off from the cluster, but not from its devices, and starts another after a delay.
// When the first learns of that, it stops the whole node, which is started again.
func (w *world) replaceAgent(provider int, delay, cut time.Duration) {
	n := w.agents[provider]
	first, until := actor.Addr{Node: n.ID(), Port: actor.PortMain}, w.net.Now()+cut
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		if _, unasked := msg.(*meshpb.Commands); unasked && to == first { // Two real processes both have that address.
			w.net.Node(from.Node).Post(actor.Addr{Node: n.ID(), Port: twinPort}, msg)
		}
		return from != first && to != first || w.net.Now() >= until
	})
	w.net.After(delay, func() {
		w.result.Coverage.Faults++
		w.log.Info("fault", "at", w.net.Now(), "kind", "second agent", "node", n.ID(), "cut until", until)
		n.Spawn(twinPort, func(env actor.Env) actor.Actor { return w.newAgent(env, provider) })
	})
}

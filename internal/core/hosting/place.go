package hosting

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// Awaited begins every answer of WaitingFor.
	Awaited = "a runner"
	// NoneUp is the one while there is no runner at all.
	NoneUp = Awaited + noneUp
	noneUp = ", and none is up"
	// Unsuited begins those for a script that asks for what none of the runners has.
	Unsuited = Awaited + " that "
)

// fit is how near a runner comes to suiting a script, were it idle.
type fit int

const (
	noRunner fit = iota
	lacksEnvironment
	lacksSandbox
	tooSmall
	unlike
	suits
)

func environmentFor(s *journalpb.HostedScript, at *journalpb.RunnerOffer) *journalpb.RunnerEnvironment {
	for _, e := range at.Environments {
		if e.Name == s.Needs.Environment {
			return e
		}
	}
	return nil
}

func fitOf(s *journalpb.HostedScript, at *journalpb.RunnerOffer) fit {
	switch e := environmentFor(s, at); {
	case e == nil:
		return lacksEnvironment
	case at.OnlyFor != "" && at.OnlyFor != s.Owner:
		return lacksSandbox
	case at.Cores < s.Needs.Cores || at.MemoryMib < s.Needs.MemoryMib:
		return tooSmall
	case s.Kind != "" && s.Kind != e.Kind:
		return unlike
	}
	return suits
}

// WaitingFor says why a job's script has no runner. It returns "" if it has one, or wants none.
func (p *Pool) WaitingFor(job uint64, jobs Jobs) string {
	s, known := p.scripts.Get(job)
	if !known || s.Runner != 0 {
		return ""
	}
	if _, setBack := jobs.Standing(job); setBack {
		return Awaited + ", and gets none, since a recovery has set it back; cancel it, and submit it again or use `reprise rerun --continue`"
	}
	best := noRunner
	for _, r := range p.runners.Scan {
		best = max(best, fitOf(s, r.Offer))
	}
	if best == suits && s.Rest > 0 {
		return Awaited + " to start it again, since " + s.Crash
	}
	size := fmt.Sprintf("cores: %d, memory: %d MiB", s.Needs.Cores, s.Needs.MemoryMib)
	return Awaited + [...]string{
		noRunner:         noneUp,
		lacksEnvironment: fmt.Sprintf(" that has the Python environment %q", s.Needs.Environment),
		lacksSandbox:     " that has a sandbox, since one without takes only its owner's scripts",
		tooSmall:         " that is large enough (" + size + ")",
		unlike:           " like the one that it began on (" + s.Kind + "); `reprise run --resume` goes on anywhere",
		suits:            " to have room for it (" + size + "); researchers who hold fewer cores go first",
	}[best]
}

// room is what a runner has free.
type room struct {
	offer         *journalpb.RunnerOffer
	cores, memory int64
	// doubted says that it is idle, and owes a report.
	doubted bool
}

// claim is a waiting script's place in the order.
type claim struct {
	script *journalpb.HostedScript
	// held is the cores of its owner's scripts that run or come before it, and used is its owner's recent use.
	held int64
	used model.Time
}

func (p *Pool) place(jobs Jobs) {
	var rooms []*room
	byNode, held := map[uint32]*room{}, map[string]int64{}
	for node, r := range p.runners.Scan {
		byNode[node] = &room{offer: r.Offer, cores: int64(r.Offer.Cores), memory: int64(r.Offer.MemoryMib), doubted: r.Silent > 0}
		rooms = append(rooms, byNode[node])
	}
	for _, s := range p.scripts.Scan {
		if s.Runner != 0 {
			byNode[s.Runner].take(s)
			held[s.Owner] += int64(s.Needs.Cores)
		}
	}
	rooms = slices.DeleteFunc(rooms, func(r *room) bool { return r.doubted })
	for _, c := range p.claims(rooms, held, jobs) {
		s := c.script
		if best := bestFor(s, rooms); best != nil && best.has(s) {
			best.take(s)
			s.Runner, s.Turn, s.Offered = best.offer.Node, s.Turn+1, jobs.Rules().OffersTurns()
			jobs.Log(placementOf(s, ""))
		} else if best != nil {
			// No later script gets this runner, or small ones would keep a large one out for ever.
			rooms = slices.DeleteFunc(rooms, func(r *room) bool { return r == best })
		}
	}
}

// claims orders the scripts that some runner suits, and forgets those whose jobs have ended while they waited.
func (p *Pool) claims(rooms []*room, held map[string]int64, jobs Jobs) (claims []claim) {
	for _, s := range p.scripts.Values() {
		switch running, setBack := jobs.Standing(s.Job); {
		case s.Runner != 0:
		case !running:
			p.scripts.Delete(s.Job)
		case !setBack && s.Rest == 0 && slices.ContainsFunc(rooms, func(r *room) bool { return fitOf(s, r.offer) == suits }):
			_, used := p.uses.Ranks(p.account(s.Owner))
			claims = append(claims, claim{s, held[s.Owner], used})
			held[s.Owner] += int64(s.Needs.Cores)
		}
	}
	slices.SortFunc(claims, func(a, b claim) int {
		return cmp.Or(cmp.Compare(a.held, b.held), cmp.Compare(a.used, b.used), cmp.Compare(a.script.Job, b.script.Job))
	})
	return claims
}

// bestFor prefers a runner that has room now, then the most free cores, and then the lowest number.
func bestFor(s *journalpb.HostedScript, rooms []*room) (best *room) {
	for _, r := range rooms {
		if fitOf(s, r.offer) == suits && (best == nil || r.has(s) && !best.has(s) || r.has(s) == best.has(s) && r.cores > best.cores) {
			best = r
		}
	}
	return best
}

func (r *room) has(s *journalpb.HostedScript) bool {
	return r.cores >= int64(s.Needs.Cores) && r.memory >= int64(s.Needs.MemoryMib)
}

func (r *room) take(s *journalpb.HostedScript) {
	r.cores, r.memory, r.doubted = r.cores-int64(s.Needs.Cores), r.memory-int64(s.Needs.MemoryMib), false
}

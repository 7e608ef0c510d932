package script

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// Difference is the first request on which a script and its record disagree.
type Difference struct {
	// Asked is nil if the script ended instead, and Recorded is nil if the record has nothing at that place.
	Asked    *record.Entry `json:"asked"`
	Recorded *record.Entry `json:"recorded"`
}

// excerptBytes of a request are shown on each side of where two part.
const excerptBytes = 100

func (d *Difference) Error() string {
	switch {
	case d.Asked == nil:
		return fmt.Sprintf("the script ended before it reached %s, where its record has\n  %s", placeOf(d.Recorded), excerpt(d.Recorded, 0))
	case d.Recorded == nil:
		return fmt.Sprintf("the record has no answer to what the script asked at %s\n  %s", placeOf(d.Asked), excerpt(d.Asked, 0))
	case d.Asked.Place != d.Recorded.Place:
		return fmt.Sprintf("the script asked at %s for what its record has at %s, so work has changed threads; share it out with a pool\n  %s",
			placeOf(d.Asked), placeOf(d.Recorded), excerpt(d.Asked, 0))
	}
	at, asked, recorded := 0, d.Asked.Ask, d.Recorded.Ask
	for at < min(len(asked), len(recorded)) && asked[at] == recorded[at] {
		at++
	}
	text := fmt.Sprintf("the script differs from its record at %s\n  recorded: %s (%s)\n  asked:    %s",
		placeOf(d.Asked), excerpt(d.Recorded, at), d.Recorded.Line, excerpt(d.Asked, at))
	if d.Asked.Hash == d.Recorded.Hash && d.Asked.Op == d.Recorded.Op {
		text += "\n  They are for different sessions."
	} else if asked == recorded && d.Asked.Op == d.Recorded.Op {
		text += fmt.Sprintf("\n  They part after their first %d bytes.", at)
	}
	return text
}

func placeOf(e *record.Entry) string {
	return strings.TrimSpace(fmt.Sprintf("%s (request %d of %s)", e.Line, e.Position+1, e.Strand))
}

func excerpt(e *record.Entry, at int) string {
	from, to := max(at-excerptBytes, 0), min(at+excerptBytes, len(e.Ask))
	text := strings.ToValidUTF8(e.Ask[from:to], "")
	if from > 0 {
		text = "..." + text
	}
	if to < len(e.Ask) {
		text += "..."
	}
	return e.Op + " " + text
}

// playback follows a script through the entries of its record. It is safe for concurrent use.
type playback struct {
	mu      sync.Mutex
	entries map[record.Place]*record.Entry
	// ends has the position after each strand's last entry.
	ends map[string]int
	// earlier are the entries of earlier incarnations, and unplayed those of them that this one has yet to reach.
	earlier  []record.Entry
	unplayed map[record.Place]bool
	// submitted has the places of earlier commands, by hash.
	submitted map[string][]record.Place
	// skipped has the strands of the steps whose results were read.
	skipped map[string]bool
	// within has the earlier entries of each strand and of all that it started, and steps says which of those strands are steps'.
	within map[string][]*record.Entry
	steps  map[string]bool
	// workers has the sessions of all incarnations.
	workers workersSessions
	// lastSaves has the place of each name's last save, and beyond the strands that have done new work.
	lastSaves map[string]record.Place
	beyond    map[string]bool
	// diedOf has the earlier entries' lastFailures.
	diedOf map[record.Place]bool
	// weight is that of all incarnations' entries. Only a resume holds them, but it must fit wherever the script did.
	weight atomic.Int64
}

func newPlayback(earlier []record.Entry) *playback {
	p := &playback{
		entries: map[record.Place]*record.Entry{}, ends: map[string]int{}, earlier: earlier,
		unplayed: map[record.Place]bool{}, submitted: map[string][]record.Place{}, skipped: map[string]bool{},
		within: map[string][]*record.Entry{}, steps: map[string]bool{}, workers: workersSessions{},
		lastSaves: map[string]record.Place{}, beyond: map[string]bool{}, diedOf: lastFailures(earlier),
	}
	for i := range earlier {
		e := &earlier[i]
		p.weight.Add(e.Weight())
		p.entries[e.Place], p.unplayed[e.Place], p.ends[e.Strand] = e, true, max(p.ends[e.Strand], e.Position+1)
		for _, strand := range lineage(e.Strand) {
			p.within[strand] = append(p.within[strand], e)
		}
		if p.workers.note(e); e.Op == record.OpSubmit {
			p.submitted[e.Hash] = append(p.submitted[e.Hash], e.Place)
		} else if saved := e.Output(); saved != nil {
			p.lastSaves[saved.Name] = e.Place
		}
	}
	return p
}

// play returns the entry at a request's place, if there is one. The error is a *Difference.
func (p *playback) play(asked *record.Entry) (*record.Entry, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	found := p.entries[asked.Place]
	if p.workers.note(asked); found != nil && !p.workers.same(asked, found, p.workers) {
		if !p.mayDiffer(asked) {
			return nil, &Difference{asked, found}
		}
		found = nil
	}
	// A step that raised, or a wait that a signal broke, leaves a gap. A command never does.
	if found == nil && asked.Position < p.ends[asked.Strand] && asked.Op == record.OpSubmit {
		return nil, &Difference{Asked: asked}
	}
	delete(p.unplayed, asked.Place)
	return found, nil
}

// mayDiffer reports whether a request need not be as in an earlier start: a save, a result, a module, or a value that a step emits.
func (p *playback) mayDiffer(e *record.Entry) bool {
	return e.Op == record.OpSave || e.Op == record.OpResult || e.Op == record.OpModule ||
		e.Op == record.OpEmit && slices.ContainsFunc(lineage(e.Strand), func(strand string) bool { return p.steps[strand] })
}

// enter notes that a strand is a step's.
func (p *playback) enter(strand string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.within[strand] != nil {
		p.steps[strand] = true
	}
}

// reaches reports whether the record has so many requests of a strand.
func (p *playback) reaches(strand string, requests int) bool { return p.ends[strand] >= requests }

// entryOf returns the entry whose replies have a tag.
func (p *playback) entryOf(tag int64) *record.Entry {
	return &p.earlier[slices.IndexFunc(p.earlier, func(e record.Entry) bool { return e.Tag() == tag })]
}

// savesWithin returns the earlier saves of a strand, and of all that it started.
func (p *playback) savesWithin(strand string) (saves []record.Entry) {
	for _, e := range p.within[strand] {
		if e.Output() != nil {
			saves = append(saves, *e)
		}
	}
	return saves
}

// skip notes that a strand, and all that it started, will not run. It returns their entries.
func (p *playback) skip(strand string) []*record.Entry {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.skipped[strand] = true
	return p.within[strand]
}

func (p *playback) awaited(place record.Place) bool {
	if !p.unplayed[place] {
		return false
	}
	for _, strand := range lineage(place.Strand) {
		if p.skipped[strand] {
			return false
		}
	}
	return true
}

// lineage returns a strand, the one that started it, and so on, without the main one.
func lineage(strand string) (strands []string) {
	for end := strings.LastIndexByte(strand, '/'); end >= 0; end = strings.LastIndexByte(strand, '/') {
		strands, strand = append(strands, strand), strand[:end]
	}
	return strands
}

// paidElsewhere returns an entry that another strand has yet to reach, and that has the commands of a new request.
// Commands that the asking strand has run before are its own to repeat.
func (p *playback) paidElsewhere(asked *record.Entry) (other *record.Entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.unplayed) == 0 {
		return nil
	}
	for _, place := range p.submitted[asked.Hash] {
		if place.Strand == asked.Strand {
			return nil
		}
		if other == nil && p.awaited(place) {
			other = p.entries[place]
		}
	}
	return other
}

// unused counts the recorded commands that a script has not asked for.
func (p *playback) unused() (commands int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.earlier {
		if e := &p.earlier[i]; e.Op == record.OpSubmit && p.awaited(e.Place) {
			commands += e.Commands
		}
	}
	return commands
}

// shortfall says whether a script that has ended fell short of its record. One that succeeds need not wait for its threads.
func (p *playback) shortfall(succeeded bool) *Difference {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, e := range p.earlier {
		if p.awaited(e.Place) && !p.mayDiffer(&e) && !isWorkers(&e) && e.Op != record.OpOrder && (!succeeded || e.Strand == record.MainStrand || e.Strand == mainEmits) {
			return &Difference{Recorded: &p.earlier[i]}
		}
	}
	return nil
}

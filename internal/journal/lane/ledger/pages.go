package ledger

import (
	"iter"
	"maps"
	"math"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// jobsPerPage consecutive jobs share a page.
const jobsPerPage = 1024

// pages holds the streams of clients. Where jobs are short, nearly all are of jobs that have ended, and only wait to be forgotten.
// Those lie together, so a copy shares their pages, and a search for idle streams passes them by. The zero value is empty.
type pages struct {
	of    map[model.JobID]*page
	count int
}

type page struct {
	last map[streamKey]position
	// None was touched before oldest.
	oldest int64
	// shared says that a copy may be reading last.
	shared bool
}

func pageOf(key streamKey) model.JobID { return key.cell.Job() / jobsPerPage }

func (p *page) writable() map[streamKey]position {
	if p.shared {
		p.last, p.shared = maps.Clone(p.last), false
	}
	return p.last
}

func (all *pages) get(key streamKey) (at position, known bool) {
	if p := all.of[pageOf(key)]; p != nil {
		at, known = p.last[key]
	}
	return at, known
}

func (all *pages) set(key streamKey, at position) {
	p := all.of[pageOf(key)]
	if p == nil {
		if all.of == nil {
			all.of = map[model.JobID]*page{}
		}
		p = &page{last: map[streamKey]position{}, oldest: at.touched}
		all.of[pageOf(key)] = p
	}
	before := len(p.last)
	p.writable()[key] = at
	p.oldest, all.count = min(p.oldest, at.touched), all.count+len(p.last)-before
}

func (all *pages) delete(key streamKey) {
	p := all.of[pageOf(key)]
	delete(p.writable(), key)
	if all.count--; len(p.last) == 0 {
		delete(all.of, pageOf(key))
	}
}

// touchedBefore yields streams in no order. The one that it has yielded may be deleted.
func (p *page) touchedBefore(t int64) iter.Seq2[streamKey, position] {
	return func(yield func(streamKey, position) bool) {
		if p.oldest >= t {
			return
		}
		oldest := int64(math.MaxInt64)
		for key, at := range p.last {
			if oldest = min(oldest, at.touched); at.touched < t && !yield(key, at) {
				return
			}
		}
		p.oldest = oldest
	}
}

// touchedBefore is that of every page.
func (all *pages) touchedBefore(t int64) iter.Seq2[streamKey, position] {
	return func(yield func(streamKey, position) bool) {
		for _, p := range all.of {
			for key, at := range p.touchedBefore(t) {
				if !yield(key, at) {
					return
				}
			}
		}
	}
}

// every yields all streams in no order. The one that it has yielded may be set.
func (all *pages) every(yield func(streamKey, position) bool) {
	for _, p := range all.of {
		for key, at := range p.last {
			if !yield(key, at) {
				return
			}
		}
	}
}

// clone returns a copy that another goroutine may use.
func (all *pages) clone() pages {
	clone := pages{of: make(map[model.JobID]*page, len(all.of)), count: all.count}
	for number, p := range all.of {
		p.shared = true
		clone.of[number] = new(*p)
	}
	return clone
}

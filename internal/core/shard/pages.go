package shard

import (
	"sort"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// A shard takes no more of its feed than it has memory for, so a cell that is held far behind would stop its neighbours.
// That cell's inputs wait on the disk instead.
const (
	// They go there in pages of about pageBytes, while the cell is over pageLag behind and the Set has over pageBacklog.
	pageBytes   = 256 << 10
	pageLag     = model.Time(time.Second)
	pageBacklog = 2 << 20
)

// page stands in a cell's queue for all its inputs of some epochs, packed. A bare marker begins each epoch.
type page struct {
	packed stored.Bytes
	inputs int
}

// paging is what a slot knows of its pages.
type paging struct {
	// unpaged bytes have come since the last try. The pages hold pagedInputs.
	unpaged, pagedInputs int
}

// mayPage follows the arrival of an input. A cell that is not held is short of cores, as in a copy that catches up, and should slow the feed.
func (g *Governed) mayPage(sl *slot, arrived int) {
	if sl.unpaged += arrived; sl.unpaged < pageBytes {
		return
	}
	if sl.unpaged = 0; sl.held && g.backlog > pageBacklog && g.lag(sl) > pageLag {
		g.pageOut(sl)
	}
}

// pageOut leaves in memory the cell's own epoch and the open one.
func (g *Governed) pageOut(sl *slot) {
	all := sl.inputs.all()
	end := len(all)
	for end > 0 && all[end-1].at == g.current {
		end--
	}
	start, bytes := end, 0
	for i := end - 1; i >= 0 && all[i].at != sl.at && all[i].pageable() && bytes < 2*pageBytes; i-- {
		if i == 0 || all[i-1].at != all[i].at {
			for _, p := range all[i:start] {
				bytes += p.size()
			}
			start = i
		}
	}
	if start == end {
		return
	}
	packed := pack(all[start:end], bytes)
	file, err := g.governor.Create(int64(len(packed)))
	if err == nil {
		_, err = file.Write(packed)
	}
	if err != nil {
		return // The feed then waits.
	}
	stub := pending{at: all[start].at, page: &page{file, end - start}}
	g.backlog, sl.pagedInputs = g.backlog+stub.size()-bytes, sl.pagedInputs+end-start
	sl.inputs.replace(start, end, stub)
}

// pageable is false for what the Set must see before the cell gets to it.
func (p *pending) pageable() bool {
	return p.page == nil && p.late == nil && p.program == nil && (p.input.Kind != model.KindDecision || !cell.Stops(&p.input))
}

func pack(inputs []pending, bytes int) []byte {
	packed := make([]byte, 0, bytes)
	for i, p := range inputs {
		if i == 0 || inputs[i-1].at != p.at {
			packed = (&model.Input{Kind: model.KindMarker, Epoch: p.at.epoch}).Append(packed)
		}
		packed = p.input.Append(packed)
	}
	return packed
}

// pageIn puts inputs in the place of the page at the head of a queue, and reports whether it could.
func (g *Governed) pageIn(sl *slot) bool {
	stub := *sl.inputs.first()
	packed, err := stored.Read(stub.page.packed)
	if err != nil {
		g.governor.Lost(sl.id, err)
		return false
	}
	var at *marker
	inputs := make([]pending, 0, stub.page.inputs)
	for in := range model.Inputs(packed) {
		if in.Kind == model.KindMarker {
			at = g.markers[sort.Search(len(g.markers), func(i int) bool { return g.markers[i].epoch >= in.Epoch })]
			continue
		}
		next := pending{input: *in, at: at}
		inputs, g.backlog = append(inputs, next), g.backlog+next.size()
	}
	g.backlog, sl.pagedInputs = g.backlog-stub.size(), sl.pagedInputs-len(inputs)
	sl.inputs.replace(0, 1, inputs...)
	return true
}

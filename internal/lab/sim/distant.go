package sim

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/shortcut"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// From firstDistantSeed, one in distantEvery has several lanes, on machines so far apart that crossings take shortcuts.
const (
	firstDistantSeed = 300_000
	distantEvery     = 11
	distantHop       = shortcut.Far/2 + time.Millisecond
)

func drawsDistant(seed uint64) bool { return seed >= firstDistantSeed && seed%distantEvery == 5 }

// setApart returns the number of lanes, given the one that was drawn.
func (w *world) setApart(lanes int) int {
	if !w.distant {
		return lanes
	}
	w.net.Network.Latency = distantHop
	return max(lanes, 2)
}

// roll names the voters' words that another lane's leader may count together.
type roll struct{ term, runs uint64 }

// checkSavedLogs demands that an entry outlives its term if any leader could take it for committed, whenever the words reach it.
func (j *journal) checkSavedLogs(from actor.Addr, msg any) {
	m, ok := msg.(*meshpb.SavedLog)
	if !ok {
		return
	}
	lane, _ := from.Port.Lane()
	c, name := j.consensusOf(lane), roll{m.Term, m.Roll}
	if c.saved[name] == nil {
		c.saved[name] = map[model.NodeID]uint64{}
	}
	said := c.saved[name]
	said[from.Node] = max(said[from.Node], m.Index)
	holders := uint32(0)
	for _, index := range said {
		if index >= m.Index {
			holders++
		}
	}
	if at := (position{m.Term, m.Index}); holders >= m.Quorum && c.committed[m.Term].before(at) {
		j.world.result.Coverage.Foreseen++
		c.checkFinal(from.Node, m.Term, at)
	}
}

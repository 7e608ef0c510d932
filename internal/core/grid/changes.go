package grid

import (
	"cmp"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A change to a quota or a maintenance window has no number, so a slow attempt can arrive after a later change. Each
// carries the epoch that its author read before asking, which is past every change that had been confirmed by then.

// ChangeLife is the number of epochs after which a change is too old to be put in order, and is rejected. It is part of the semantics.
const ChangeLife = 100_000

func changeKey(target, name string) string { return strconv.Itoa(len(target)) + " " + target + name }

// changeOf places a change in the order. One that names no epoch that the grid has had comes after all others.
func (g *Grid) changeOf(target, name string, seen uint64, content proto.Message) *journalpb.GridChange {
	if seen == 0 || seen >= uint64(g.Epoch()) {
		return &journalpb.GridChange{Target: target, Name: name}
	}
	return &journalpb.GridChange{Target: target, Name: name, SeenEpoch: seen, Print: model.Checksum(model.Marshal(content))}
}

// overtaken reports whether a change to its name at a target stands, which was asked for no earlier.
func (g *Grid) overtaken(c *journalpb.GridChange, target string) bool {
	if c.SeenEpoch == 0 {
		return false
	}
	last, known := g.changes.Get(changeKey(target, c.Name))
	return g.tooOld(c) || known && cmp.Or(cmp.Compare(last.SeenEpoch, c.SeenEpoch), cmp.Compare(last.Print, c.Print)) >= 0
}

func (g *Grid) tooOld(c *journalpb.GridChange) bool {
	return c.SeenEpoch+ChangeLife <= uint64(g.Epoch())
}

func (g *Grid) noteChange(c *journalpb.GridChange) {
	if g.Rules().OrdersChanges() {
		c.SeenEpoch = cmp.Or(c.SeenEpoch, uint64(g.Epoch()-1))
		g.changes.Set(changeKey(c.Target, c.Name), c)
	}
}

func (g *Grid) forgetChanges() {
	for _, c := range g.changes.Values() {
		if g.tooOld(c) {
			g.changes.Delete(changeKey(c.Target, c.Name))
		}
	}
}

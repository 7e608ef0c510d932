package grid

import (
	"cmp"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/versions"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// replace makes a change to a thing, unless its input names a version that no longer stands. Gateways save no change
// without a version, but the tail of an earlier release's journal may hold one.
func replace[M proto.Message](g *Grid, control *journalpb.Control, target, name string, change M, set func(M, uint64) reprisev1.Reason) reprisev1.Reason {
	if !g.Rules().NamesWhatItReplaces() {
		return set(change, control.SeenEpoch)
	}
	version := g.versions.Standing(target, name).Version
	if cmp.Or(control.Replaces, version) != version {
		return reprisev1.Reason_REASON_LATE
	}
	reason := set(change, control.SeenEpoch)
	if reason == accepted {
		g.versions.Note(target, name, versions.Mark(version, change))
	}
	return reason
}

// The rest of this file replays semantics 3, which put changes in order by the epochs that their authors had seen.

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
	if g.Rules().OrdersChanges() && !g.Rules().NamesWhatItReplaces() {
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

package grid

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The bounds of a share. They are part of the semantics.
const (
	MinShare = 1e-3
	MaxShare = 1e6
)

// AllotmentName returns the name under which the versions of an allotment stand, with an empty target.
func AllotmentName(name string) string { return "allotment " + name }

func (g *Grid) setAllotment(a *journalpb.Allotment, _ uint64) reprisev1.Reason {
	if inRange := a.Share == 0 || a.Share >= MinShare && a.Share <= MaxShare; !inRange || a.Name == "" || len(a.Name) > maxName || a.Stated < 0 {
		return reprisev1.Reason_REASON_MALFORMED
	}
	last, _ := g.allotments.Get(a.Name)
	a = &journalpb.Allotment{Name: a.Name, Share: cmp.Or(a.Share, last.GetShare(), 1), Stated: cmp.Or(a.Stated, last.GetStated(), int64(DefaultStated))}
	if g.allotments.Set(a.Name, a); a.Share == 1 && model.Time(a.Stated) == DefaultStated {
		g.allotments.Delete(a.Name)
	}
	g.order.SetShare(a.Name, a.Share)
	return accepted
}

func (g *Grid) listShares(viewer string) (uses []*reprisev1.ShareUse, allotments []*journalpb.Allotment) {
	for u := range g.order.Uses {
		if viewer == "" || g.mayCharge(viewer, u.Project) {
			uses = append(uses, &reprisev1.ShareUse{
				Project: u.Project, Researcher: u.Researcher, Share: u.Share, RecentUse: durationpb.New(time.Duration(u.Recent)), Waiting: uint32(u.Waiting),
			})
		}
	}
	return uses, slices.DeleteFunc(g.allotments.Values(), func(a *journalpb.Allotment) bool { return viewer != "" && !g.mayCharge(viewer, a.Name) })
}

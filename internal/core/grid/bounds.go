package grid

import (
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// saveBounds returns nil if there is nothing, as under the rules that had none. The result shares the grid's state.
func (g *Grid) saveBounds() *journalpb.GridBounds {
	saved := &journalpb.GridBounds{Room: g.accounts.room, Failures: g.failures.Values(), Changes: g.changes.Values(), Versions: g.versions.Save()}
	g.accounts.byOwner.Scan(func(owner string, a *account) bool {
		account := &journalpb.GridAccount{Owner: owner, Leftovers: a.leftovers, Freed: a.freed}
		if a.lookedUntil > g.now() {
			account.LookedUntil = int64(a.lookedUntil)
		}
		if len(a.leftovers)+len(a.freed) > 0 || account.LookedUntil != 0 {
			saved.Accounts = append(saved.Accounts, account)
		}
		return true
	})
	if proto.Size(saved) == 0 {
		return nil
	}
	return saved
}

// loadBounds leaves out the charges for jobs and windows, which are made again as those are loaded.
func (g *Grid) loadBounds(saved *journalpb.GridBounds) {
	g.accounts.room = saved.GetRoom()
	g.versions.Load(saved.GetVersions()...)
	for _, failure := range saved.GetFailures() {
		g.failures.Set(model.JobID(failure.Job), failure)
	}
	for _, change := range saved.GetChanges() {
		g.changes.Set(changeKey(change.Target, change.Name), change)
	}
	for _, owner := range saved.GetAccounts() {
		a := g.accounts.of(owner.Owner)
		a.leftovers, a.freed, a.lookedUntil = owner.Leftovers, owner.Freed, model.Time(owner.LookedUntil)
		for _, c := range a.leftovers {
			a.add(c.Bytes)
		}
		for _, c := range a.freed {
			a.addFreed(c.Bytes)
		}
	}
}

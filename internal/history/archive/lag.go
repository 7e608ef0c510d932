package archive

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// lagSettles is how long a replica has to find out about a delay that it has not seen grow, as after its start or a leap of the cluster's time.
const lagSettles = 15 * time.Second

// Lag returns how long the oldest segment that the archive is not known to hold has been due, given the cluster's time, or 0 if that is stale.
// A restore would lose that much more than usual, whatever the cause. It must be called every few seconds.
func (a *Archiver) Lag(now model.Time) (_ time.Duration, known bool) {
	archived, tailed := a.Archived(), a.tailed.Load()
	due, begun := a.Index.EndsAt(archived)
	lag := time.Duration(now - due)
	a.mu.Lock()
	defer a.mu.Unlock()
	// A replica that stands still has its own log in a tail, and cannot tell whether the lane has gone on without it.
	if still := tailed > 0 && tailed >= a.Index.Status().Position.Index; still || !begun || lag <= 0 {
		a.lateSince = time.Time{}
		return 0, !still && begun && now > 0
	}
	// A replica that has started confirms what the archive has had for long.
	if a.lateSince.IsZero() || archived != a.lateAt && !a.metEnd.Load() {
		a.lateSince = time.Now()
	}
	a.lateAt = archived
	return lag, lag <= lagSettles || time.Since(a.lateSince) >= lagSettles
}

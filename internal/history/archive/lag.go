package archive

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Lag returns how long the oldest segment that the archive is not known to hold has been due, given the cluster's time. A restore
// would lose that much more than usual, whatever the cause. It is called often, and counts only the time for which it has
// seen a delay, since the cluster's time leaps after a stop.
func (a *Archiver) Lag(now model.Time) time.Duration {
	due, known := a.Index.EndsAt(a.Archived())
	tailed := a.tailed.Load()
	a.mu.Lock()
	defer a.mu.Unlock()
	if !known || now <= due || tailed > 0 && tailed >= a.Index.Status().Position.Index {
		a.lateSince = time.Time{}
		return 0
	} else if a.lateSince.IsZero() {
		a.lateSince = time.Now()
	}
	return min(time.Duration(now-due), time.Since(a.lateSince))
}

package agent

import (
	"sort"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A device may stand idle in an open window because its job wants that, or because the cluster has stalled. It is
// the cluster's doing while the last outcome is not yet saved, and from the epoch in which the cell sent the next command.

// A timeline has a seal for each sampleEvery of the last 18 hours.
const sampleEvery, maxSamples = model.Lease / 4, 1 << 18

// timeline dates past epochs.
type timeline []sample

type sample struct {
	epoch model.Epoch
	at    model.Time
}

func (t *timeline) add(epoch model.Epoch, at model.Time) {
	if n := len(*t); n == 0 || (*t)[n-1].at+sampleEvery <= at {
		*t = append((*t)[max(n+1-maxSamples, 0):], sample{epoch, at})
	}
}

// date returns a time by which an epoch was sealed. It knows none for the latest ones.
func (t timeline) date(epoch model.Epoch) (at model.Time, known bool) {
	i := sort.Search(len(t), func(i int) bool { return t[i].epoch >= epoch })
	if i == len(t) {
		return 0, false
	}
	return t[i].at, true
}

// reportStall has the grid refund the time for which a window's device has stood idle since something was due, if that is a lease or more.
func (a *Agent) reportStall(w *window, due model.Time) {
	if !a.lease.inForce || a.devices[w.Device].acquired != w || w.runsFreely || w.running != nil || w.queued[w.nextCommand] != nil {
		return
	}
	if since, now := max(due, w.Start, w.answeredAt), min(a.now(), w.until); since+model.Lease <= now {
		a.refundStall(w, since, now)
	}
}

func (a *Agent) refundStall(w *window, from, to model.Time) {
	held := &journalpb.HeldUp{Cell: uint64(w.Cell), Id: w.Reservation, Lost: int64(to - from), End: int64(to), Stalled: true}
	a.outbox.control(&journalpb.Control{Kind: &journalpb.Control_Heard{Heard: &journalpb.Heard{HeldUp: held}}})
}

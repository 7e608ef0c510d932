package control

import (
	"maps"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// Starts count together within rushSpan, which is about how long a swamped worker takes to get its ceilings to them.
	rushSpan = 250 * time.Millisecond
	// The grid hears of one owner at most every rushRepeat.
	rushRepeat = 2 * time.Second
)

// rushes finds the owners who start more cells at once than there are cores. Were those all busy, they would earn
// seconds of work before any worker had noticed, and neither a hash nor a cancellation could pass that.
type rushes struct {
	cores  int
	owners map[string]rush
}

type rush struct {
	cells int
	until time.Duration
	told  bool
}

func (r *rushes) tick(cores int, now time.Duration) {
	r.cores = cores
	maps.DeleteFunc(r.owners, func(_ string, old rush) bool { return now >= old.until })
}

// begins counts a submission, and reports whether it makes a rush that the grid has yet to hear of.
func (r *rushes) begins(s *journalpb.Submit, now time.Duration) bool {
	current := r.owners[s.Owner]
	if now >= current.until {
		current = rush{until: now + rushSpan}
	}
	current.cells += int(max(1, s.Spec.GetParts()))
	news := !current.told && current.cells > max(r.cores, 1)
	if news {
		current.told, current.until = true, now+rushRepeat
	}
	if r.owners == nil {
		r.owners = map[string]rush{}
	}
	r.owners[s.Owner] = current
	return news
}

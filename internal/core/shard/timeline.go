package shard

import (
	"sort"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// timeline is the epochs that the cells are spread over.
type timeline struct {
	epoch   model.Epoch // of the latest marker
	time    model.Time  // likewise
	markers []*marker   // from the earliest epoch that is not complete
	current *marker     // nil once its epoch is closed
}

// marker is an epoch that some cell may still have to enter.
type marker struct {
	epoch      model.Epoch
	time       model.Time
	rules      rules.Set
	checkpoint bool
	pins       int // slots that are in this epoch, or enter it next
}

func (t *timeline) begin(seal model.Seal) {
	t.epoch, t.time = seal.Epoch, seal.Time
	t.current = &marker{epoch: seal.Epoch, time: seal.Time, rules: rules.Of(seal), checkpoint: seal.Checkpoint}
	t.markers = append(t.markers, t.current)
}

// Complete returns the epoch through which every cell is done and every block
// has gone to the Sink.
func (t *timeline) Complete() model.Epoch {
	if len(t.markers) > 0 {
		return t.markers[0].epoch - 1
	}
	return t.epoch
}

// Unfinished returns how many epochs have begun and are not complete.
func (t *timeline) Unfinished() int { return len(t.markers) }

// firstMarker returns the first marker after an epoch at which a wake time is due.
func (t *timeline) firstMarker(after model.Epoch, wake model.Time) *marker {
	if wake == 0 {
		return nil
	}
	i := sort.Search(len(t.markers), func(i int) bool { return t.markers[i].epoch > after && t.markers[i].time >= wake })
	if i == len(t.markers) {
		return nil
	}
	return t.markers[i]
}

func (t *timeline) trimMarkers() {
	for len(t.markers) > 0 && t.markers[0].pins == 0 && t.markers[0] != t.current {
		t.markers[0] = nil
		t.markers = t.markers[1:]
	}
}

package clock

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// A reading is used for clockLife.
	clockLife = 5 * time.Second
	// A clock is named once it has been wrongBy from logical time at readings that came wrongFor apart. A pause delays many at once.
	wrongBy  = time.Second
	wrongFor = 500 * time.Millisecond
)

// wallClocks holds the latest readings of other nodes' clocks.
type wallClocks map[model.NodeID]*wallClock

type wallClock struct {
	// offsets are the latest readings less this node's uptime. Delay only lowers them.
	offsets []model.Time
	heard   time.Duration
	// rightAt is when the first reading came of those that have all been wrong, or else the latest.
	rightAt time.Duration
	wrong   bool
	// id is the same for nodes that read one clock, or 0 if that is unknown.
	id uint64
}

func (w *wallClock) reads(uptime time.Duration) model.Time {
	return slices.Max(w.offsets) + model.Time(uptime)
}

func (c wallClocks) add(node model.NodeID, reading, logical model.Time, uptime time.Duration) {
	if c[node] == nil {
		c[node] = &wallClock{}
	}
	w := c[node]
	w.offsets, w.heard = append(w.offsets[max(0, len(w.offsets)-2):], reading-model.Time(uptime)), uptime
	wrong := logical != 0 && time.Duration(reading-logical).Abs() > wrongBy
	if !wrong || !w.wrong {
		w.rightAt = uptime
	}
	w.wrong = wrong
}

func (c wallClocks) expire(uptime time.Duration) {
	maps.DeleteFunc(c, func(_ model.NodeID, w *wallClock) bool { return uptime-w.heard >= clockLife })
}

// read returns what the replicas' clocks say now.
func (c wallClocks) read(replicas []uint32, self model.NodeID, own model.Time, uptime time.Duration) wallTime {
	return judge(c.readings(replicas, self, own, uptime), len(replicas), own)
}

func (c wallClocks) readings(replicas []uint32, self model.NodeID, own model.Time, uptime time.Duration) (readings []model.Time) {
	for _, node := range replicas {
		if w := c[model.NodeID(node)]; model.NodeID(node) == self {
			readings = append(readings, own)
		} else if w != nil {
			readings = append(readings, w.reads(uptime))
		}
	}
	return readings
}

func judge(readings []model.Time, replicas int, own model.Time) wallTime {
	majority := replicas/2 + 1
	if len(readings) < majority {
		return wallTime{own: own}
	}
	slices.Sort(readings)
	return wallTime{own: own, known: true, least: readings[len(readings)-majority], most: readings[majority-1], partial: len(readings) < replicas}
}

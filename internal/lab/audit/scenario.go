package audit

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/audit/faults"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
)

// Scenario says what an audit does.
type Scenario struct {
	Name string
	load.Size
	// Faults are injected one after another, each for Hold. With Shuffle, the seed picks their order.
	Faults  []string
	Shuffle bool
	Hold    time.Duration
	// Soak, if set, is the default Duration, over which the faults are then spread evenly.
	Soak time.Duration
	// Hostile programs run after the faults, beside the load.
	Hostile []trials.Program
	// Flood, if set, is how many messages each session of a greedy researcher then sends at once.
	Flood int
	// Stampedes then run one after another, beside the load.
	Stampedes []trials.Stampede
	// LoseMajority adds small clusters of their own, which lose journal nodes for good, and are recovered or restored.
	LoseMajority bool
	// Standby adds a cluster of its own, whose agent has a standby, and is drained, stalled, cut off and killed.
	Standby bool
	// Crowd gives the workers little memory, and has jobs outgrow them while one is killed and one drained.
	Crowd bool
	// Revoked and Records are what the largest fault must reach, for the run to be of its stated size.
	Revoked, Records int
	// MemoryMiB is the most that any node may hold.
	MemoryMiB uint64
}

const stampede = 10 * time.Second

var ordinary = load.Size{Slots: 12, Messages: 400, Results: 50, Holders: 8, Windows: 4, Idlers: 2, Bulk: 8000}

// light leaves a history of half an hour that still fits in memory.
var light = load.Size{Slots: 6, Messages: 100, Results: 10, Holders: 4, Windows: 2, Idlers: 2, Bulk: 500, Sparing: true}

// Scenarios returns them all, the default first.
func Scenarios() []Scenario {
	outage, telemetry := ordinary, ordinary
	outage.Holders, outage.Windows, outage.Idlers = 320, 10, 80
	telemetry.Bulk = 2_000_000
	return []Scenario{
		{
			Name: "nodes", Size: ordinary, LoseMajority: true, Shuffle: true, Hold: 3 * time.Second, MemoryMiB: 1024,
			Faults: slices.DeleteFunc(faults.All(), func(name string) bool {
				return faults.NeedsMounts(name) || faults.NeedsZones(name) || faults.Reshapes(name) || faults.ForGood(name)
			}),
		},
		{
			Name: "members", Size: ordinary, Shuffle: true, Hold: 2 * time.Second, MemoryMiB: 1024,
			Faults: slices.Repeat(slices.DeleteFunc(faults.All(), func(name string) bool { return !faults.Reshapes(name) }), 2),
		},
		{
			Name: "zones", Size: ordinary, Shuffle: true, Hold: 7 * time.Second, MemoryMiB: 1024,
			Faults: slices.Repeat(slices.DeleteFunc(faults.All(), func(name string) bool { return !faults.NeedsZones(name) }), 2),
		},
		{
			Name: "soak", Size: light, Soak: 30 * time.Minute, Hold: 2 * faults.ReplaceLostAfter, MemoryMiB: 1024,
			Faults: []string{
				"lose:leader", "lose:worker", "spares-join", "kill-zone",
				"lose:data-leader", "spares-join", "lose:follower", "lose:worker", "spares-join", "pause-zone",
				"lose:leader", "spares-join", "lose:data-leader", "lose:worker", "spares-join", "kill-zone",
			},
		},
		{
			Name: "disks", Size: ordinary, Shuffle: true, Hold: 3 * time.Second, MemoryMiB: 1024,
			Faults: slices.DeleteFunc(faults.All(), func(name string) bool { return !faults.NeedsMounts(name) }),
		},
		{
			Name: "outage", Size: outage, Hold: 3 * time.Second, MemoryMiB: 1024, Revoked: 3000, Records: 50_000,
			Faults: []string{"outage", "overlapping-outages", "outage"},
		},
		{
			Name: "telemetry", Size: telemetry, Hold: 4 * time.Second, MemoryMiB: 1024,
			Faults: []string{"stall-telemetry", "wipe:worker", "full-telemetry", "wipe-workers"},
		},
		{Name: "agents", Size: ordinary, Standby: true, Hold: 8 * time.Second, MemoryMiB: 1024, Faults: []string{"isolate:agent", "pause:agent", "isolate:provider"}},
		{Name: "memory", Size: ordinary, Hold: 4 * time.Second, Crowd: true, MemoryMiB: 2048},
		{Name: "hostile", Size: ordinary, Hostile: trials.Programs, Flood: 50_000, MemoryMiB: 2048},
		{
			Name: "overload", Size: ordinary, Hold: 2 * time.Second, MemoryMiB: 2048,
			Stampedes: []trials.Stampede{
				{For: stampede, Rising: true}, {For: stampede, Rising: true, Fault: "kill:leader"},
				{For: stampede, Messages: true}, {For: stampede, Messages: true, Fault: "kill:data-leader"},
			},
		},
	}
}

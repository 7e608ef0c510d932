package sim

import (
	_ "embed"
	"encoding/json"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

//go:embed planner.star
var plannerSource []byte

var plannerProgram = compiled("planner.star", plannerSource)

// longDevice is each provider's extra device in a run that plans.
const longDevice = devicesPerProvider

// plans reports whether this run also has jobs with long, far, joint and queued windows, and providers that state their outages.
func (w *world) plans() bool { return w.seed%3 == 2 }

func (w *world) devicesEach() int {
	if w.plans() {
		return longDevice + 1
	}
	return devicesPerProvider
}

func (c *client) submitPlanner() {
	r := c.env.Rand()
	var freeRunning []string
	for provider := range providers {
		freeRunning = append(freeRunning, deviceName(provider, 0))
	}
	args, _ := json.Marshal(map[string]any{
		"device": deviceName(r.IntN(providers), longDevice), "kind": pick(r, "stated", "together", "patient", "plain", "queued", "queued anywhere", "queued together"), "avoid": freeRunning,
	})
	c.submitProgram(c.world.program(plannerProgram, "planner.star", plannerSource), &reprisev1.JobSpec{
		ArgsJson: string(args), OnFault: reprisev1.OnFault(pick[int32](r, 0, 0, 0, 1)), NoFreedTime: r.IntN(5) == 0,
	})
}

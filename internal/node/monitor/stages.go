package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/reprise-grid/reprise/internal/platform/stages"
)

var stageSeconds = prometheus.NewDesc("reprise_stage_seconds",
	"The time of each stage of a route at this node, such as log (one write and sync) and commit (at a data lane's leader).", []string{"stage"}, nil)

// collectStages gives a bucket for each doubling, from 128 µs to 34 s.
func collectStages(out chan<- prometheus.Metric) {
	const firstOctave = 4
	for stage := range stages.Count {
		counts, sum := stage.Read()
		below, total := map[float64]uint64{}, uint64(0)
		for bucket, n := range counts {
			if total += n; (bucket+1)%stages.PerOctave == 0 && bucket >= firstOctave*stages.PerOctave && bucket < len(counts)-1 {
				below[stages.Bound(bucket).Seconds()] = total
			}
		}
		out <- prometheus.MustNewConstHistogram(stageSeconds, total, sum.Seconds(), below, stage.String())
	}
}

package traffic

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// Every crossing on a route is a commit that it waits for.
func TestLongRoutesAreSplitSparingly(t *testing.T) {
	w := &workload.Workload{}
	pipeline := &workload.Class{Shape: workload.Pipeline, Jobs: 1, Processes: 400, Fanout: 135, Work: 400, MessageBytes: 64, ClientPerS: 2000}
	l, crossings := split(w, pipeline), 0
	for p := range 2 * pipeline.Fanout {
		if p/l.group%l.Parts != (p+1)/l.group%l.Parts {
			crossings++
		}
	}
	if l.Parts < 2 || crossings >= l.Parts || l.peakCores(w, pipeline) > wholeCores {
		t.Errorf("the pipeline has the layout %+v, and %d crossings on a route", l, crossings)
	}
	loop := &workload.Class{Shape: workload.Loop, Jobs: 1, Processes: 40, Fanout: 50, Work: 1000, MessageBytes: 64, ClientPerS: 1500}
	if l := split(w, loop); l.Parts > 1 || l.peakCores(w, loop) < wholeCores {
		t.Errorf("a loop that one part can carry has the layout %+v, and needs %.2f cores", l, l.peakCores(w, loop))
	}
}

func TestLayoutsOfOtherWorkloads(t *testing.T) {
	files, err := filepath.Glob("../../../../workloads/other/*.json")
	if err != nil {
		t.Fatal(err)
	}
	first := map[string]Layout{}
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), ".json")
		first[name] = NewPlan(loadWorkload(t, "other/"+name, 1), "test").Layouts[0]
	}
	for name, fits := range map[string]func(Layout) bool{
		"fat-fanout":   func(l Layout) bool { return l.memoryMiB > 600/2 },               // one route's messages
		"backlog":      func(l Layout) bool { return l.memoryMiB > 2*13*30 && l.booker }, // the held results, in half of it
		"one-huge-job": func(l Layout) bool { return l.Parts > 1 },
	} {
		if !fits(first[name]) {
			t.Errorf("%s has the layout %+v", name, first[name])
		}
	}
}

package traffic

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestWindowsAreWholeUnlessShortOnesAreAskedFor(t *testing.T) {
	plan := NewPlan(loadWorkload(t, "other/long-windows", 1), "test")
	if gap := plan.gapMS(plan.Layouts[0]); gap != 0 {
		t.Errorf("by default, jobs take gaps of %d ms", gap)
	}
	if plan.ShortWindows = true; plan.gapMS(plan.Layouts[0]) == 0 {
		t.Error("jobs take no gaps although they may")
	}
}

func TestLayoutsOfOtherWorkloads(t *testing.T) {
	files, err := filepath.Glob("../../../workloads/other/*.json")
	if err != nil {
		t.Fatal(err)
	}
	first := map[string]Layout{}
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), ".json")
		first[name] = NewPlan(loadWorkload(t, "other/"+name, 1), "test").Layouts[0]
	}
	for name, fits := range map[string]func(Layout) bool{
		"fat-fanout":   func(l Layout) bool { return l.memoryMiB > 600/2 },   // one route's messages
		"backlog":      func(l Layout) bool { return l.memoryMiB > 2*13*30 }, // the held results, in half of it
		"one-huge-job": func(l Layout) bool { return l.Parts > 1 },
		"long-windows": func(l Layout) bool { return l.gapMS > 0 },
	} {
		if !fits(first[name]) {
			t.Errorf("%s has the layout %+v", name, first[name])
		}
	}
}

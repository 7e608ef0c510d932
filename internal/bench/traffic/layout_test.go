package traffic

import (
	"path/filepath"
	"strings"
	"testing"
)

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
		"fat-fanout":   func(l Layout) bool { return l.memoryMiB > 600/2 },               // one route's messages
		"backlog":      func(l Layout) bool { return l.memoryMiB > 2*13*30 && l.booker }, // the held results, in half of it
		"one-huge-job": func(l Layout) bool { return l.Parts > 1 },
	} {
		if !fits(first[name]) {
			t.Errorf("%s has the layout %+v", name, first[name])
		}
	}
}

package bench_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/lab/bench"
	"github.com/reprise-grid/reprise/internal/lab/bench/rehearsal"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestARehearsalLeavesItsReportAndEveryLog(t *testing.T) {
	tier.RealClock(t)
	if err := rehearsal.Run(t.Context(), rehearsal.Links{}, []*exec.Cmd{exec.Command("true")}); err != nil {
		t.Skip(err)
	}
	out := t.TempDir()
	rehearse := func() error {
		command := exec.CommandContext(t.Context(), os.Args[0], "bench-rehearsal", "--machines", "6", "--round-trip", "6ms", "--out", out, "--",
			"../../../workloads/small.json", "--duration", "3", "--sites", "1", "--floor", "--outside-faults")
		command.Stdout, command.Stderr = t.Output(), t.Output()
		return command.Run()
	}
	if err := rehearse(); err != nil {
		t.Fatal(err)
	}
	read := func(name string) string {
		text, err := os.ReadFile(filepath.Join(out, name))
		if len(text) == 0 {
			t.Fatalf("%s is empty: %v", name, err)
		}
		return string(text)
	}
	for name := range strings.FieldsSeq("report.txt cluster.json machine-0.log machine-5.log journal-3.log worker-1.log worker-3.log") {
		read(name)
	}
	var report bench.Report
	saved := read("report.json")
	if err := json.Unmarshal([]byte(saved), &report); err != nil {
		t.Fatal(err)
	}
	if f := report.Floor[0]; report.ChecksFailed > 0 || min(report.Classes[0].Route.P50MS, f.Running.P50MS, f.Stopped.P50MS) < 12 {
		t.Errorf("a route takes two round trips at least, but the report is %s", saved)
	}
	if rehearse() == nil || read("report.json") != saved {
		t.Error("a second run has used the first one's folder")
	}
}

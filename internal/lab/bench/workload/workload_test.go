package workload

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func public(name string) string { return filepath.Join("..", "..", "..", "..", "workloads", name) }

// The figures are those that workloads/totals.py prints.
func TestTotalsOfThePublicWorkloads(t *testing.T) {
	for _, want := range []struct {
		file                     string
		scale                    float64
		jobs, processes, devices int
		inputs, messages         float64
	}{
		{"small.json", 1, 74, 1000, 12, 2719, 9822},
		{"small.json", 2.5, 183, 2522, 32, 6921, 26260},
		{"corvane.json", 1, 3305, 40000, 90, 61038, 302630},
		{"corvane.json", 0.3, 993, 12020, 30, 20279, 100401},
		{"corvane.json", 10, 33041, 400000, 900, 610381, 3026304},
		{"stream.json", 4, 20000, 160000, 360, 1261540, 1261540},
	} {
		w, err := Load(public(want.file), want.scale)
		if err != nil {
			t.Fatal(err)
		}
		got := want
		got.jobs, got.processes, got.devices = 0, 0, len(w.Devices())
		for _, c := range w.Classes {
			got.jobs, got.processes = got.jobs+c.Jobs, got.processes+c.Jobs*c.Processes
		}
		got.inputs, got.messages = math.Round(w.InputsPerS()), math.Round(w.MessagesPerS())
		if got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestInvalidFilesAreRefused(t *testing.T) {
	small, err := os.ReadFile(public("small.json"))
	if err != nil {
		t.Fatal(err)
	}
	saved := filepath.Join(t.TempDir(), "saved.json")
	if err := os.WriteFile(saved, []byte("\ufeff"+strings.ReplaceAll(string(small), "\n", "\r\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(saved, 1); err != nil {
		t.Fatalf("a byte-order mark and CRLF: %v", err)
	}
	for _, c := range [][3]string{
		{`"seed": 1003,`, ``, `lacks "seed"`},
		{`"fanout": 2,`, `"fanout": 2, "fan": 1,`, `unknown field "fan"`},
		{`"jobs": 30`, `"jobs": 30.5`, "jobs"},
		{`"skew": 1.0`, `"skew": -1`, "skew is negative"},
		{`"classes": [`, `"classes": [null,`, "classes[0] is null"},
		{`"state_bytes": 4096`, `"state_bytes": 4095`, "classes[0].state_bytes must be a positive multiple of 8"},
		{`"providers": 3`, `"providers": 13`, "every provider needs a device"},
		{`"linked": true`, `"linked": false`, "go together"},
		{`"shape": "loop"`, `"shape": "ring"`, "class 0: unknown shape"},
		{`"processes": 8`, `"processes": 7`, "must be even"},
		{`"processes": 10`, `"processes": 8`, "too few processes"},
		{`"work": 1000`, `"work": 300000`, "60% of a core"},
		{`"per_job": 1`, `"per_job": 4`, "bad domain or per_job"},
		{`"window_ms": 100`, `"window_ms": 10`, "under 0.5 s"},
		{`"lifetime_s": 10`, `"lifetime_s": 5`, "half a job's life"},
		{`"jobs": 30`, `"jobs": 3000000000`, "over the limit"},
		{`"for_s": 16`, `"for_s": 19`, "does not fit"},
		{`"kind": "outage", "arg": 1`, `"kind": "outage", "arg": 3`, "bad event"},
		{`"arg": "random"`, `"arg": "oldest"`, "bad node fault"},
		{`"at_s": 13`, `"at_s": 6`, "overlap"},
	} {
		_, err := Parse([]byte(strings.Replace(string(small), c[0], c[1], 1)), 1)
		if err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: got %v, want %q", c[1], err, c[2])
		}
	}
}

func TestDevicesAndTimes(t *testing.T) {
	w, err := Load(public("corvane.json"), 1)
	if err != nil {
		t.Fatal(err)
	}
	if got := w.SlotDevices(1, 17); !slices.Equal(got, []int{24 + 17, 24}) {
		t.Errorf("slot 17 of the sweep class uses %v", got)
	}
	w.SetDuration(30)
	if outage := w.Events[2]; outage.Start() != 15*time.Second || outage.End() != 17500*time.Millisecond || w.WarmUp() != 3*time.Second {
		t.Errorf("in 30 s, the outage is %+v and the warm-up %v", outage, w.WarmUp())
	}
}

func TestASeedOfAnySizeIsRead(t *testing.T) {
	text, err := os.ReadFile("../../../../workloads/small.json")
	if err != nil {
		t.Fatal(err)
	}
	w, err := Parse([]byte(strings.Replace(string(text), "1003", "18446744073709551623", 1)), 1)
	if err != nil || w.Seed != 7 {
		t.Errorf("2^64 + 7 gave %+v, %v", w, err)
	}
}

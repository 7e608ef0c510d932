package vm

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

var (
	speedFile = flag.String("speed", "testdata/speed.star", "the programs of BenchmarkAgainstCPython")
	python    = flag.String("python", "python3.11", "its CPython")
)

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkAgainstCPython runs each program here and there in turn, and compares the answers. Both
// times are processor time for the call alone. Ours includes the collector's work on other threads.
func BenchmarkAgainstCPython(b *testing.B) {
	source := string(must(os.ReadFile(*speedFile)))
	for name, size := range runSource(b, source).m.Global("SIZES").Items {
		call := fmt.Sprintf("%s(%s)", name.text(), size)
		b.Run(name.text(), func(b *testing.B) {
			var ours, theirs, fuel float64
			for b.Loop() {
				began := processorTime()
				r := runSource(b, source+"\ndef main(): note("+call+")")
				ours, fuel = ours+(processorTime()-began).Seconds(), fuel+float64(r.m.Fuel())

				script := source + "\nfrom time import process_time as now\nbegan = now()\nprint(" + call + ", now() - began)"
				var answer string
				var seconds float64
				must(fmt.Sscan(string(must(exec.Command(*python, "-c", script).Output())), &answer, &seconds))
				if theirs += seconds; strings.Join(r.notes, "") != answer {
					b.Fatalf("got %q, want %s: %s", r.notes, answer, outcome(r))
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(1000*ours/float64(b.N), "ms")
			b.ReportMetric(1000*theirs/float64(b.N), "cpython-ms")
			b.ReportMetric(ours/theirs, "ratio")
			b.ReportMetric(1e9*ours/fuel, "ns/fuel")
		})
	}
}

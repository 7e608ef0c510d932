package worker

import (
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"
)

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLongestRun reports the longest that a program holds its shard, with a checkpoint. It
// counts processor time, so that a busy machine does not matter, and so leaves out the collector.
func BenchmarkLongestRun(b *testing.B) {
	for _, program := range []struct{ name, body string }{
		{"string", "x = 'x' * 200000000"},
		{"join", "x = ''.join(['x' * 1000000] * 200)"},
		{"array", "x = words(15000000) * 3"},
		{"lists", "x = [[i] for i in range(2000000)]"},
		{"dict", "x = {i: i for i in range(1500000)}"},
		{"sort", "x = sorted(list(word.stream(900000)))"},
		{"json", "x = json.decode('[' + '[1,2],' * 1000000 + '0]')"},
		{"census", "x = [[i] for i in range(2000000)]; [len(words(10000)) for _ in range(4000)]"},
		{"telemetry", "[emit_each('x', word.stream(100000)) for _ in range(60)]"},
		{"program", "return" + strings.Repeat("; args(args)", 80000)},
		{"bookings", "[book('nobody/nothing', 1, wait = False) for _ in range(60000)]"},
		{"processes", "[spawn(lambda: recv()) for _ in range(300000)]; sleep(0); fail()"},
	} {
		b.Run(program.name, func(b *testing.B) {
			defer debug.SetGCPercent(debug.SetGCPercent(-1))
			var longest time.Duration
			for b.Loop() {
				debug.FreeOSMemory()
				shard := newBench(b, 1<<40, program.body)
				shard.outputs = nil
				for range 5 {
					shard.mark(shard.epoch == 3)
				}
				for more := true; more; more = shard.finishErrands() || more {
					before := processorTime(b)
					more = shard.Set.Run(sliceFuel)
					longest = max(longest, processorTime(b)-before)
				}
			}
			b.ReportMetric(longest.Seconds()*1000, "longest-ms")
		})
	}
}

package sim

import (
	_ "embed"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

//go:embed burst.star
var burstSource []byte

var burstProgram = compiled("burst.star", burstSource)

const (
	// The workers of a run with bursts have burstMemory, and its jobs send over twice that.
	burstMemory = 2 << 20
	burstJobs   = 16
	burstArgs   = `{"messages": 10, "bytes": 16000}`
)

// bursts reports whether this run has jobs that send more at once than its workers can hold.
func (w *world) bursts() bool { return w.seed%19 == 18 && !w.shortOfMemory() }

// scheduleBurst may also fill the workers' disks.
func (w *world) scheduleBurst() {
	if !w.bursts() {
		return
	}
	at, length := w.between(faultsFor/8, faultsFor/2), w.between(time.Second, 5*time.Second)
	w.net.After(at, func() {
		for range burstJobs {
			w.client.submitProgram(w.program(burstProgram, "burst.star", burstSource), &reprisev1.JobSpec{ArgsJson: burstArgs, Parts: 2})
			w.client.jobs[len(w.client.jobs)-1].ending = true
		}
	})
	if !w.calm && w.rand.IntN(2) == 0 {
		w.faultsEnd, w.crampedUntil = max(w.faultsEnd, at+length), at+length
		for _, n := range w.workers {
			w.net.After(at, func() { n.Disk().SetCapacity(n.Disk().Used()) })
			w.net.After(at+length, func() { n.Disk().SetCapacity(1 << 40) })
		}
	}
}

// checkMemory demands that no worker holds crossings past its memory.
func (w *world) checkMemory() {
	for _, n := range w.workers {
		if m := w.managers[n.ID()]; m != nil && w.bursts() {
			held := m.CrossingBytes()
			if w.result.Coverage.Held = max(w.result.Coverage.Held, int(held)); held > burstMemory {
				w.violated(Progress, "%s holds %d KiB of crossings, and has %d KiB of memory", n.ID(), held>>10, burstMemory>>10)
			}
		}
	}
}

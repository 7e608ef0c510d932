package node

import (
	"fmt"
	"os"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/stages"
)

var processStart = timestamppb.Now()

// Usage returns what this process has used so far.
func Usage() *reprisev1.NodeUsage {
	used := rusage()
	var pages, resident uint64
	if statm, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(statm), &pages, &resident)
	}
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(heap)
	return &reprisev1.NodeUsage{
		StartedAt: processStart, CpuSeconds: processorTime(used).Seconds(),
		ResidentBytes: resident * uint64(os.Getpagesize()), ContextSwitches: uint64(used.Nvcsw + used.Nivcsw),
		Allocations: heap[0].Value.Uint64(), AllocatedBytes: heap[1].Value.Uint64() - arenaBytes.Load(),
		Stages: stageTimes(), Machine: MachineUsage(),
	}
}

func rusage() (used unix.Rusage) {
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // it fails only for other arguments
	return used
}

func processorTime(used unix.Rusage) time.Duration {
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func stageTimes() map[string]*reprisev1.StageTimes {
	times := map[string]*reprisev1.StageTimes{}
	for stage := range stages.Count {
		if counts, _ := stage.Read(); counts.Samples() > 0 {
			times[stage.String()] = &reprisev1.StageTimes{Counts: counts[:]}
		}
	}
	return times
}

// maxAskers bounds those that are remembered for a worker that does not answer.
const maxAskers = 8

// meter answers for the process's usage, and relays questions to workers.
type meter struct {
	env    actor.Env
	mesh   *live.Node
	askers map[model.NodeID][]actor.Addr
}

func meterOf(mesh *live.Node) func(actor.Env) actor.Actor {
	return func(env actor.Env) actor.Actor { return meter{env, mesh, map[model.NodeID][]actor.Addr{}} }
}

func (m meter) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *meshpb.GetUsage:
		if worker := model.NodeID(msg.Worker); worker != 0 && from.Node.Role() == model.Journal {
			askers := append(m.askers[worker], from)
			m.askers[worker] = askers[max(0, len(askers)-maxAskers):]
			m.env.Send(actor.Addr{Node: worker, Port: actor.PortUsage}, &meshpb.GetUsage{})
			return
		}
		usage, sent := Usage(), m.mesh.Stats()
		usage.FramesSent, usage.PacketsSent, usage.BytesSent = sent.FramesSent, sent.PacketsSent, sent.BytesSent
		usage.Node = m.env.Self().Node.String()
		m.env.Send(from, usage)
	case *reprisev1.NodeUsage:
		for _, asker := range m.askers[from.Node] {
			m.env.Send(asker, msg)
		}
		delete(m.askers, from.Node)
	}
}

func (meter) Flush() {}

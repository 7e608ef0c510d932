package node

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

var processStart = timestamppb.Now()

// Usage returns what this process has used so far.
func Usage() *reprisev1.NodeUsage {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // it fails only for other arguments
	var pages, resident uint64
	if statm, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(statm), &pages, &resident)
	}
	return &reprisev1.NodeUsage{
		StartedAt: processStart, CpuSeconds: time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds(),
		ResidentBytes: resident * uint64(os.Getpagesize()),
	}
}

// meter answers for the process's usage.
type meter struct{ env actor.Env }

func newMeter(env actor.Env) actor.Actor { return meter{env} }

func (m meter) Receive(from actor.Addr, msg any) {
	if _, asked := msg.(*meshpb.GetUsage); asked {
		usage := Usage()
		usage.Node = m.env.Self().Node.String()
		m.env.Send(from, usage)
	}
}

func (meter) Flush() {}

package node

import (
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// bootID is the same for all processes that share a kernel.
var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Only Linux has it.
	return strings.TrimSpace(string(id))
})

// MachineUsage returns how this machine's processors have spent their time, or nil on systems other than Linux.
func MachineUsage() *reprisev1.MachineUsage {
	stat, err := os.ReadFile("/proc/stat")
	if err != nil {
		return nil
	}
	return parseMachineUsage(string(stat))
}

func parseMachineUsage(stat string) *reprisev1.MachineUsage {
	const ticksPerSecond = 100
	var user, nice, system, idle, waiting, hard, soft, stolen float64
	if _, err := fmt.Sscan(stat, new(string), &user, &nice, &system, &idle, &waiting, &hard, &soft, &stolen); err != nil {
		return nil
	}
	return &reprisev1.MachineUsage{
		Id: bootID(), Cores: uint32(strings.Count(stat, "\ncpu")), StolenSeconds: stolen / ticksPerSecond,
		BusySeconds: (user + nice + system + hard + soft) / ticksPerSecond, IdleSeconds: (idle + waiting) / ticksPerSecond,
	}
}

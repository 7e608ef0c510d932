package node

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/exec/worker"
)

// bootID is the same for all processes that share a kernel.
var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Only Linux has it.
	return strings.TrimSpace(string(id))
})

// ownCores takes two processes to share their cores only if all is alike, since copies of one virtual machine may have one boot id.
func ownCores() worker.Cores {
	host, _ := os.Hostname() // Without one, the boot id and the cores decide.
	names, count := allowedCores()
	digest := sha256.Sum256(fmt.Append(nil, bootID(), host, names))
	return worker.Cores{ID: binary.BigEndian.Uint64(digest[:]), Count: count, Used: processorTime(rusage())}
}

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

package node

import (
	"errors"
	"log/slog"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	// leastLocalBudget keeps a local cluster of many nodes usable: they are seldom all full.
	leastLocalBudget = 2 << 30
	// Workers hold the jobs, so in a local cluster each counts as workerWeight nodes. Journal nodes keep
	// an equal part all the same, to replay in. The budgets then add up to at most 95% of the machine.
	workerWeight = 3
)

// MemoryBudget returns how much memory a journal node of the cluster may use on this machine.
func MemoryBudget(cluster *config.Cluster) int64 { return budgetOf(cluster, model.Journal) }

func budgetOf(cluster *config.Cluster, role model.Role) int64 {
	if cluster.NodeMemoryMiB > 0 {
		return cluster.NodeMemoryMiB << 20
	}
	return defaultBudget(cluster, role, machineMemory())
}

func machineMemory() int64 {
	total := uint64(math.MaxInt64)
	for _, limit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if bytes, err := limit(); err == nil { // an error means that there is no such limit
			total = min(total, bytes)
		}
	}
	return int64(total)
}

func defaultBudget(cluster *config.Cluster, role model.Role, total int64) int64 {
	budget, weight := total/4*3, 1
	if !cluster.Journals[0].OnLoopback() {
		return budget
	}
	least := int64(leastLocalBudget)
	if role == model.Worker {
		weight = workerWeight
		// The rest are spares, and each of these keeps its heap to three quarters of its budget.
		if working := placement.MostWorkers * max(1, cluster.Lanes); cluster.Workers > working {
			least = max(least, total/int64(working))
		}
	}
	return min(budget, max(least, budget/int64(len(cluster.Journals)+weight*cluster.Workers)*int64(weight)))
}

// busyCores returns how many cores a worker's busy jobs may take, of the machine's and of those that
// its process may use at once. The rest keep routes quick.
func busyCores(cluster *config.Cluster, machine, process int) int {
	cores := process - 1
	if cluster.Journals[0].OnLoopback() {
		cores = min(cores, machine*3/4/cluster.SharingWorkers(machine))
	}
	return max(1, cores)
}

// LimitMemory has the collector keep this process within its budget, unless GOMEMLIMIT is set.
func LimitMemory(cluster *config.Cluster, role model.Role) {
	if os.Getenv("GOMEMLIMIT") == "" {
		// The collector's limit is soft, and leaves out the program's own code.
		debug.SetMemoryLimit(budgetOf(cluster, role) / 4 * 3)
	}
}

// heapBytes returns the size of the heap's objects, dead ones included.
func heapBytes() int64 { return readMetric("/memory/classes/heap/objects:bytes") }

func readMetric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// processHeap implements budget.Heap.
type processHeap struct{ bytes, readAt atomic.Int64 }

// Bytes is up to a millisecond old, which makes it cheap enough for every cell to call.
func (h *processHeap) Bytes() int64 {
	if now := time.Now().UnixMilli(); h.readAt.Swap(now) != now {
		h.bytes.Store(heapBytes())
	}
	return h.bytes.Load()
}

func (*processHeap) Live() int64 { return readMetric("/gc/heap/live:bytes") }

func (*processHeap) Collect(done func()) {
	go func() {
		runtime.GC()
		done()
	}()
}

var errNoRoom = errors.New("this journal node has too little memory free to run the job again; try later, " +
	"or use `reprise export` and `reprise verify` on a larger machine")

// replayRoom returns a check that stops replays before they take the memory that the journal needs.
func replayRoom(budget int64) func(allocating int64) error {
	fits := func(allocating int64) bool { return heapBytes()+allocating <= budget/2 }
	return func(allocating int64) error {
		if !fits(allocating) {
			if runtime.GC(); !fits(allocating) {
				return errNoRoom
			}
		}
		return nil
	}
}

// rerunFiles makes the files for parts that a rerun has no room for. They leave the journal much of its disk.
func rerunFiles(fs disk.FS) func(bytes int64) (stored.File, error) {
	const reserve = 4 << 30
	return spill.New(fs, reserve, slog.New(slog.DiscardHandler)).Create
}

package process

import (
	"bufio"
	"io"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// SystemV counts a sandbox's shared memory, message queues and semaphores, which no process need hold.
// A table in /proc/sysvipc shows the namespace of whoever opened it, so the sandbox passes its own before the script's code runs.
type SystemV struct {
	mu     sync.Mutex
	tables []*os.File
}

const (
	systemVTables = 3
	// The kernel needs about this much for each row.
	rowBytes = 256
)

// columnBytes has what each unit of a column takes.
var columnBytes = map[string]int64{"rss": 1, "swap": 1, "cbytes": 1, "qnum": 64, "nsems": 64}

// Add keeps a copy of an open table.
func (v *SystemV) Add(table *os.File) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if table == nil || len(v.tables) == systemVTables {
		return nil
	}
	own, err := unix.FcntlInt(table.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		v.tables = append(v.tables, os.NewFile(uintptr(own), table.Name()))
	}
	return err
}

// Close lets the kernel free all that the tables list.
func (v *SystemV) Close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, table := range v.tables {
		_ = table.Close() // It was only read.
	}
	v.tables = nil
}

func (v *SystemV) kilobytes() (sum int64) {
	if v == nil {
		return 0
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, table := range v.tables {
		rows := bufio.NewScanner(io.NewSectionReader(table, 0, math.MaxInt64))
		rows.Scan()
		for columns := strings.Fields(rows.Text()); rows.Scan(); sum += rowBytes {
			for i, value := range strings.Fields(rows.Text()) {
				if count, err := strconv.ParseInt(value, 10, 64); err == nil && i < len(columns) {
					sum += count * columnBytes[columns[i]]
				}
			}
		}
	}
	return sum >> 10
}

package process

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	// clockTick is the unit of the times in /proc.
	clockTick = 10 * time.Millisecond
	// A script can save up its cores for burst.
	burst = time.Second
)

// throttle holds a script to its cores, by stopping its processes while they are ahead. Pinning would not do:
// a script can undo that, and two runners on one machine would choose the same cores.
type throttle struct {
	cores time.Duration
	// used is the processor time that had been used at usedAt, and credit is how much more may be.
	used, credit     time.Duration
	usedAt, lookedAt time.Time
	// stopped has the processes that it has stopped. It continues no other.
	stopped map[string]bool
}

func newThrottle(cores int) *throttle {
	return &throttle{cores: time.Duration(cores), credit: time.Duration(cores) * burst, lookedAt: time.Now(), stopped: map[string]bool{}}
}

func (t *throttle) holds() bool { return t.credit < 0 }

// hold stops or continues a family, and reports whether it had stopped them at the look before.
func (t *throttle) hold(now *look) (held bool) {
	used := processorTime(now.stats)
	held = t.holds()
	t.credit = min(t.credit+t.cores*now.at.Sub(t.lookedAt)-max(used-t.used, 0), t.cores*burst)
	// A look can miss a child, as when its parent collects it meanwhile. If that were believed, the next would charge its whole life again.
	if t.lookedAt = now.at; used >= t.used || now.at.Sub(t.usedAt) > 2*burst {
		t.used, t.usedAt = used, now.at
	}
	if t.holds() {
		t.stop(now.family)
	} else if held {
		t.release()
	}
	return held
}

func (t *throttle) stop(family []string) {
	for _, pid := range family {
		if stops(pid) > 0 {
			continue
		}
		if t.stopped[pid] {
			signal(pid, syscall.SIGCONT) // The last stop may be under way, and a second would look like someone else's.
		}
		signal(pid, syscall.SIGSTOP)
		t.stopped[pid] = true
	}
}

// release leaves a process stopped if someone else has paused it meanwhile.
func (t *throttle) release() {
	for pid := range t.stopped {
		if stops(pid) < 2 {
			signal(pid, syscall.SIGCONT)
		}
	}
	clear(t.stopped)
}

// stops returns 1 for a process that is stopped, and 2 if it has been sent SIGSTOP again, which stays pending.
func stops(pid string) int {
	status := procFile(liveThread(pid), "status")
	if !strings.Contains(status, "\nState:\tT") {
		return 0
	}
	var pending uint64
	_, rest, _ := strings.Cut(status, "\nShdPnd:")
	_, _ = fmt.Sscanf(rest, "%x", &pending) // The kernel wrote it.
	return 1 + int(pending>>(syscall.SIGSTOP-1)&1)
}

func signal(process string, signal syscall.Signal) {
	if pid, err := strconv.Atoi(process); err == nil {
		_ = syscall.Kill(pid, signal) // It may have ended.
	}
}

// processorTime sums that of some processes, and of the children that they have waited for.
func processorTime(stats []string) (sum time.Duration) {
	const first, last = 11, 14 // of the fields after the program's name, which may hold anything
	for _, text := range stats {
		fields := strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
		for i := first; i <= last && i < len(fields); i++ {
			ticks, _ := strconv.Atoi(fields[i]) // The kernel wrote it.
			sum += time.Duration(ticks) * clockTick
		}
	}
	return sum
}

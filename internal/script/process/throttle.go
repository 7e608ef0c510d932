package process

import (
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
	// used is the processor time that had been used at the last look, and credit is how much more may be.
	used, credit time.Duration
	lookedAt     time.Time
}

func newThrottle(cores int) *throttle {
	return &throttle{cores: time.Duration(cores), credit: time.Duration(cores) * burst, lookedAt: time.Now()}
}

// hold stops or continues a family, and reports whether it had stopped them at the last look.
func (t *throttle) hold(family []string) (held bool) {
	used, now := processorTime(family), time.Now()
	held = t.credit < 0
	t.credit = min(t.credit+t.cores*now.Sub(t.lookedAt)-max(used-t.used, 0), t.cores*burst)
	t.used, t.lookedAt = used, now
	if t.credit < 0 {
		signal(family, syscall.SIGSTOP)
	} else if held {
		signal(family, syscall.SIGCONT)
	}
	return held
}

func signal(family []string, signal syscall.Signal) {
	for _, each := range family {
		if pid, err := strconv.Atoi(each); err == nil {
			_ = syscall.Kill(pid, signal) // It may have ended.
		}
	}
}

// processorTime sums that of some processes, and of the children that they have waited for.
func processorTime(processes []string) (sum time.Duration) {
	const first, last = 11, 14 // of the fields after the program's name, which may hold anything
	for _, pid := range processes {
		text := procFile(pid, "stat")
		fields := strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
		for i := first; i <= last && i < len(fields); i++ {
			ticks, _ := strconv.Atoi(fields[i]) // The kernel wrote it.
			sum += time.Duration(ticks) * clockTick
		}
	}
	return sum
}

package sysmon

import (
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/reprise-grid/reprise/internal/platform/backoff"
)

const (
	// monitorSlack is also about how much later a thread that blocks gives up its share of GOMAXPROCS.
	monitorSlack = int(500 * time.Microsecond)
	// usualSlackVariable carries the slack of all other threads across the restart.
	usualSlackVariable = "REPRISE_USUAL_TIMER_SLACK"
	// A process that uses under 1/idleShare of a core starts few threads, and frequent restoring would be most of its work.
	idleShare = 50
)

// restoreWaits grow only while the process is idle.
var restoreWaits = backoff.Waits[time.Duration]{First: 50 * time.Millisecond, Most: time.Second}

// Calm gives the monitor thread a long slack. That thread starts before any of the program's code, so Calm starts the program
// again in the same process, once. Call it from an init function, which runs on the first thread, before the program has done anything.
// If the system refuses a step, the program goes on as it was.
func Calm() {
	if usual, err := strconv.Atoi(os.Getenv(usualSlackVariable)); err == nil {
		_ = os.Unsetenv(usualSlackVariable)
		setSlack(usual)
		go restoreSlack(usual)
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	binary, err := os.Executable()
	usual := slack()
	if err != nil || usual <= 0 || usual >= monitorSlack {
		return
	}
	setSlack(monitorSlack)
	_ = syscall.Exec(binary, os.Args, append([]string{usualSlackVariable + "=" + strconv.Itoa(usual)}, os.Environ()...))
	setSlack(usual)
}

// restoreSlack keeps timers prompt. Other threads inherit the long slack too, also later on, as the monitor
// starts some of them. It matters only in a thread that waits for timers, and such a thread soon runs this loop.
func restoreSlack(usual int) {
	for wait, used := restoreWaits.First, processorTime(); ; {
		time.Sleep(wait)
		setSlack(usual)
		before := used
		if used = processorTime(); (used-before)*idleShare < wait {
			wait = restoreWaits.After(wait)
		} else {
			wait = restoreWaits.First
		}
	}
}

func processorTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used)
	return time.Duration(used.Nano())
}

func slack() int {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return nanoseconds
}

func setSlack(nanoseconds int) { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nanoseconds), 0, 0, 0) }

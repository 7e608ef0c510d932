package process

import (
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"
)

func TestTheThrottleEndsNoPauseButItsOwn(t *testing.T) {
	for _, order := range []string{"throttle", "throttle, user", "user, throttle"} {
		sleeper := exec.CommandContext(t.Context(), "sleep", "600")
		if err := sleeper.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = sleeper.Wait() })
		pid, pace := strconv.Itoa(sleeper.Process.Pid), newThrottle(1)
		if order == "user, throttle" {
			signal(pid, syscall.SIGSTOP)
		} else {
			pace.stop([]string{pid})
		}
		for began := time.Now(); stops(pid) == 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("%s: it never stopped", order)
			}
		}
		if pace.stop([]string{pid}); order == "throttle, user" {
			signal(pid, syscall.SIGSTOP)
		}
		if pace.release(); (stops(pid) == 0) != (order == "throttle") {
			t.Errorf("%s: it is left with %d stops", order, stops(pid))
		}
	}
}

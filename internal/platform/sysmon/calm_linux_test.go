package sysmon

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

const childVariable = "SYSMON_TEST_CHILD"

// The child prints its slack at each start. It ends once its timers keep waking threads that have the usual slack.
func init() {
	if os.Getenv(childVariable) == "" {
		return
	}
	fmt.Println(slack())
	Calm()
	usual, prompt := slack(), make(chan struct{})
	go func() {
		for inARow := 0; inARow < 50; inARow++ {
			if time.Sleep(time.Millisecond); slack() != usual {
				inARow = 0
			}
		}
		close(prompt)
	}()
	<-prompt
	fmt.Printf("%d %q %q\n", usual, os.Args[1:], os.Getenv(usualSlackVariable))
	os.Exit(0)
}

func TestTheProgramRestartsOnceAndItsTimersStayPrompt(t *testing.T) {
	if testing.Short() || slack() <= 0 || slack() >= monitorSlack {
		t.Skip("needs a real clock, with an ordinary slack")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	want := fmt.Sprintf("%d\n%d\n%[1]d [\"a b\" \"\"] \"\"\n", slack(), monitorSlack)
	for _, setting := range []string{"GOMAXPROCS=1", "GOMAXPROCS=8", usualSlackVariable + "=nonsense"} {
		child := exec.CommandContext(ctx, os.Args[0], "a b", "")
		child.Env = append(os.Environ(), childVariable+"=1", setting)
		if got, err := child.CombinedOutput(); err != nil || string(got) != want {
			t.Errorf("with %s: got %q and %v, want %q", setting, got, err, want)
		}
	}
}

package provider

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/runner"
)

// bench stands in for the agent of one device, under a fake clock. It keeps only the answers that an agent would.
type bench struct {
	agent.Reporter
	*driver
	t     *testing.T
	began time.Time

	window  *agent.Window
	queued  []*agent.Command
	running *agent.Command
	tags    int64
	// outcomes are "ok", "timeout" or an error, and outages their details.
	outcomes, outages []string
	// pauses has the agent do nothing from each of these times to the next.
	pauses []time.Duration

	mu sync.Mutex
	// jobs has the ids of each call to the device.
	jobs [][]string
}

// onBench serves a device that takes so many circuits together, and does that with each job.
func onBench(t *testing.T, together int, work func(context.Context, []*Command) ([]Result, error), test func(*bench)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bench{t: t, began: time.Now()}
		noted := func(ctx context.Context, commands []*Command) ([]Result, error) {
			var ids []string
			for _, c := range commands {
				ids = append(ids, c.ID)
			}
			b.mu.Lock()
			b.jobs = append(b.jobs, ids)
			b.mu.Unlock()
			return work(ctx, commands)
		}
		dev := Device{Name: "chip", Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 1, Together: together, RunTogether: noted}
		dev.Run = func(ctx context.Context, c *Command) (any, error) {
			results, err := noted(ctx, []*Command{c})
			if err != nil {
				return nil, err
			}
			return results[0].outcome(c)
		}
		var err error
		if b.driver, err = newDriver(t.Context(), "lab", []Device{dev}, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		defer b.Close()
		test(b)
	})
}

// taking is a device whose jobs take a fixed time, and a time for each circuit.
func taking(fixed, each time.Duration) func(context.Context, []*Command) ([]Result, error) {
	return func(ctx context.Context, commands []*Command) (results []Result, _ error) {
		select {
		case <-time.After(fixed + time.Duration(len(commands))*each):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		for _, c := range commands {
			results = append(results, Result{Shots: slices.Repeat([]string{"1"}, c.Shots)})
		}
		return results, nil
	}
}

func (b *bench) now() model.Time { return model.Time(time.Since(b.began)) }

func (b *bench) Waiting(running *agent.Command, most int) []*agent.Command {
	if running != b.running {
		return nil
	}
	return b.queued[:min(most, len(b.queued))]
}

func (*bench) Join(*agent.Command, int) bool { return true }

func (*bench) HeldUp(*agent.Window, model.Time, model.Time) {}

func (b *bench) Outage(o agent.Outage) { b.outages = append(b.outages, o.Detail) }

func (*bench) Up([]int) {}

func (b *bench) Answer(command *agent.Command, result *agent.Result) {
	if command != b.running || result.At >= b.window.End || result.Flags&model.FlagLast == 0 {
		return
	}
	outcome := "ok"
	if result.Flags&model.FlagError != 0 {
		outcome = string(result.Payload)
	} else if result.Flags&model.FlagTimeout != 0 {
		outcome = "timeout"
	}
	if b.outcomes, b.running = append(b.outcomes, outcome), nil; len(b.queued) > 0 {
		if b.queued[0].AfterFailure = outcome != "ok"; result.GoesOn {
			b.running, b.queued = b.queued[0], b.queued[1:]
		}
	}
}

// turn gives a job a window with so many circuits, which have further options, and returns their outcomes once it has closed.
func (b *bench) turn(job model.JobID, length time.Duration, count int, options string) []string {
	b.window = &agent.Window{Cell: model.CellOf(job, 0, 1), Start: b.now(), End: b.now() + model.Time(length)}
	b.queued, b.running, b.outcomes = nil, nil, nil
	for range count {
		b.tags++
		request := fmt.Sprintf(`{"program": "qubit q; bit c; c = measure q;", %s}`, options)
		b.queued = append(b.queued, &agent.Command{Window: b.window, Tag: b.tags, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: request}}})
	}
	b.Acquire(b.now(), b.window)
	for ; b.now() < b.window.End && len(b.outcomes) < count; b.tick() {
		if b.running == nil {
			b.running, b.queued = b.queued[0], b.queued[1:]
			b.Start(b.now(), b.running)
		}
		b.Poll(b.now(), b)
	}
	for b.Release(b.now(), b.window); b.Poll(b.now(), b).Through < b.now(); {
		b.tick()
	}
	return b.outcomes
}

func (b *bench) tick() {
	if time.Sleep(runner.PollInterval); len(b.pauses) > 0 && time.Since(b.began) >= b.pauses[0] {
		time.Sleep(b.pauses[1] - time.Since(b.began))
		b.pauses = b.pauses[2:]
	}
	synctest.Wait()
}

func (b *bench) sizes() (sizes []int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, job := range b.jobs {
		sizes = append(sizes, len(job))
	}
	return sizes
}

func (b *bench) expect(got, want []string, sizes ...int) {
	b.t.Helper()
	if !slices.Equal(got, want) || !slices.Equal(b.sizes(), sizes) {
		b.t.Errorf("jobs of %v gave %q; want jobs of %v, and %q", b.sizes(), got, sizes, want)
	}
}

func times(count int, outcome string) []string { return slices.Repeat([]string{outcome}, count) }

const plain = `"shots": 8`

func TestNoCircuitOfAJobThatFailsIsGivenAgain(t *testing.T) {
	dies := func(context.Context, []*Command) ([]Result, error) { return nil, errors.New("it died") }
	onBench(t, 8, dies, func(b *bench) { b.expect(b.turn(1, time.Minute, 6, plain), times(6, "it died"), 6) })
	panics := func(context.Context, []*Command) ([]Result, error) { panic("odd") }
	onBench(t, 8, panics, func(b *bench) {
		b.expect(b.turn(1, time.Minute, 3, plain), append(times(1, "panic: odd"), times(2, errUnanswered.Error())...), 3)
	})
}

func TestCircuitsThatTheDeviceSaysHaveNotRunComeAgain(t *testing.T) {
	refusesTheThird := func(ctx context.Context, commands []*Command) ([]Result, error) {
		if !slices.ContainsFunc(commands, func(c *Command) bool { return c.ID == "1.0.3" }) {
			return taking(0, time.Millisecond)(ctx, commands[:min(len(commands), 3)])
		} else if len(commands) == 1 {
			return nil, errors.New("too deep")
		}
		return nil, nil
	}
	onBench(t, 8, refusesTheThird, func(b *bench) {
		b.expect(b.turn(1, time.Minute, 8, plain), slices.Concat(times(2, "ok"), times(1, "too deep"), times(5, "ok")), 8, 4, 2, 6, 3, 1, 5, 2)
	})
}

func failsTheSecond(ctx context.Context, commands []*Command) ([]Result, error) {
	results, err := taking(0, 300*time.Millisecond)(ctx, commands)
	if i := slices.IndexFunc(commands, func(c *Command) bool { return c.ID == "1.0.2" }); i >= 0 && err == nil {
		results[i].Err = errors.New("lost")
	}
	return results, err
}

func TestACommandThatFollowsSharesAJobOnlyIfItJoins(t *testing.T) {
	onBench(t, 8, failsTheSecond, func(b *bench) {
		b.expect(b.turn(1, time.Minute, 4, plain+`, "follows": true`), []string{"ok", "lost", model.PassedOver, model.PassedOver}, 1, 1)
	})
	onBench(t, 8, failsTheSecond, func(b *bench) {
		b.expect(b.turn(1, time.Minute, 4, plain+`, "follows": true, "joins": true`), []string{"ok", "lost", "ok", "ok"}, 4)
	})
}

func TestAWindowWaitsForAllThatItsDeviceHasReturned(t *testing.T) {
	// These shots take 20 polls to pass on.
	const streamed, justInTime = `"shots": 8192, "stream": true`, 3*time.Second + 15*time.Millisecond
	want := slices.Concat([]string{"ok", "lost"}, times(8, "ok"))
	onBench(t, 16, failsTheSecond, func(b *bench) { b.expect(b.turn(1, justInTime, 10, streamed), want, 10) })
	onBench(t, 0, taking(3*time.Second+12*time.Millisecond, 0), func(b *bench) {
		b.expect(b.turn(1, justInTime, 1, `"shots": 40000, "stream": true`), times(1, "ok"), 1)
	})
	onBench(t, 16, failsTheSecond, func(b *bench) {
		b.pauses = []time.Duration{time.Second, 7 * time.Second}
		b.expect(b.turn(1, 6*time.Second, 10, streamed), want, 10)
	})
}

func TestAnotherJobsPaceWastesNoTurn(t *testing.T) {
	onBench(t, 300, taking(0, 400*time.Millisecond), func(b *bench) {
		b.turn(1, 6*time.Second, 1, `"shots": 100`)
		for range 3 {
			b.turn(2, 6*time.Second, 1, `"shots": 20000`)
			if got := b.turn(1, 6*time.Second, 40, `"shots": 100`); len(got) < 12 {
				t.Errorf("a turn gave %d results, of jobs of %v", len(got), b.sizes())
			}
		}
	})
}

func TestJobsGrowWhereTheirTimeIsAQueues(t *testing.T) {
	onBench(t, 300, taking(2*time.Second, 0), func(b *bench) {
		b.turn(1, 3*time.Second, 1, plain)
		for range 5 {
			b.turn(1, 3*time.Second, 300, plain)
		}
		if sizes := slices.DeleteFunc(b.sizes(), func(n int) bool { return n == 1 }); !slices.Equal(sizes, []int{2, 8, 32, 128, 300}) {
			t.Errorf("the jobs had %v circuits", b.sizes())
		}
	})
}

func TestAJobThatWasCutOffIsFollowedByASmallerOne(t *testing.T) {
	onBench(t, 300, taking(0, time.Second), func(b *bench) {
		b.expect(b.turn(1, 6*time.Second, 40, plain), nil, firstJobCircuits)
		if got := b.turn(1, 6*time.Second, 40, plain); len(got) < 4 {
			t.Errorf("the next turn gave %d results, of jobs of %v", len(got), b.sizes())
		}
	})
}

func TestACommandThatOutstaysIsNamedUntilItReturns(t *testing.T) {
	lags := func(ctx context.Context, _ []*Command) ([]Result, error) {
		<-ctx.Done()
		time.Sleep(stopPatience + time.Second)
		return nil, ctx.Err()
	}
	onBench(t, 0, lags, func(b *bench) {
		b.turn(1, time.Second, 1, plain)
		time.Sleep(stopPatience + time.Second/2)
		if b.Poll(b.now(), b); b.Outstays(0) != b.window || len(b.outages) != 1 || !strings.Contains(b.outages[0], "has not stopped") {
			t.Errorf("it outstays %v, and the outages are %q", b.Outstays(0), b.outages)
		}
		if time.Sleep(time.Second); b.Outstays(0) != nil {
			t.Error("it has returned, and still outstays")
		}
	})
}

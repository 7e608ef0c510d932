package trials

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/provider"
)

const (
	apparatusDevices, longestList = 2, 8
	// The apparatus goes on for runsOnFor after it is told to stop, or its process dies. Its provider states statedStop.
	runsOnFor, statedStop = 300 * time.Millisecond, time.Second
	// A result is in time if so much of its window was left.
	inTimeBy = 100 * time.Millisecond
)

// apparatus is equipment that two machines reach, and that keeps its own record. Its second device takes lists.
// A circuit ends with the milliseconds that it takes.
type apparatus struct {
	sick atomic.Bool

	mu     sync.Mutex
	spells []*spell
	// user is the machine that began the latest, and fault is the latest that has begun.
	user  int
	fault string
}

// spell is one call to a device.
type spell struct {
	device     int
	circuits   []string
	start, end time.Time
	// results has one shot for each circuit, if they were returned. inTime says that they were still wanted then.
	results []string
	inTime  bool
	fault   string
}

func (a *apparatus) devices(process context.Context, machine int) (devices []provider.Device) {
	for i := range apparatusDevices {
		work := func(ctx context.Context, commands []*provider.Command) ([]provider.Result, error) {
			return a.work(ctx, process, machine, i, commands)
		}
		devices = append(devices, provider.Device{
			Name: fmt.Sprint("d", i), Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 16, Together: i * longestList, RunTogether: work,
			Run: func(ctx context.Context, c *provider.Command) (any, error) {
				results, err := work(ctx, []*provider.Command{c})
				if err != nil {
					return nil, err
				}
				return c.Sampled(results[0].Shots)
			},
			Check: func(context.Context) (_ provider.Status, err error) {
				if a.sick.Load() {
					err = errors.New("injected by the audit")
				}
				return provider.Status{}, err
			},
		})
	}
	return devices
}

func (a *apparatus) work(ctx, process context.Context, machine, device int, commands []*provider.Command) (results []provider.Result, _ error) {
	isDead := func() bool { return errors.Is(context.Cause(process), node.ErrDevicesLost) }
	if isDead() {
		return nil, node.ErrDevicesLost
	}
	s := a.begin(machine, device, commands)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(process, func() {
		if isDead() {
			stop()
		}
	})()
	if !load.Sleep(ctx, time.Until(s.end)) {
		a.mu.Lock()
		s.end = time.Now().Add(runsOnFor)
		a.mu.Unlock()
		if isDead() {
			return nil, node.ErrDevicesLost
		}
		time.Sleep(runsOnFor)
		return nil, ctx.Err()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if isDead() {
		return nil, node.ErrDevicesLost
	}
	s.inTime, s.fault = ctx.Err() == nil && time.Until(commands[0].Deadline) > inTimeBy, a.fault
	for range commands {
		shot := fmt.Sprintf("%016b", rand.N(1<<16))
		s.results, results = append(s.results, shot), append(results, provider.Result{Shots: []string{shot}})
	}
	return results, nil
}

func (a *apparatus) begin(machine, device int, commands []*provider.Command) *spell {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	s := &spell{device: device, start: now, end: now, fault: a.fault}
	for _, c := range commands {
		_, comment, _ := strings.Cut(strings.Trim(string(c.Program), `"`), "// ")
		ms, _ := strconv.Atoi(comment) // Without one, it takes no time.
		s.circuits, s.end = append(s.circuits, c.ID), s.end.Add(time.Duration(ms)*time.Millisecond)
	}
	a.spells, a.user = append(a.spells, s), machine
	return s
}

// noteFault returns the machine that is at work.
func (a *apparatus) noteFault(name string) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.fault = name
	return a.user
}

func (a *apparatus) workedSince(since time.Time) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	worked := map[int]bool{}
	for i := len(a.spells) - 1; i >= 0 && a.spells[i].start.After(since); i-- {
		worked[a.spells[i].device] = true
	}
	if len(worked) < apparatusDevices {
		return fmt.Errorf("%d devices have begun a circuit", len(worked))
	}
	return nil
}

func (a *apparatus) count() (all, listed int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.spells {
		if all += len(s.circuits); len(s.circuits) > 1 {
			listed += len(s.circuits)
		}
	}
	return all, listed
}

// judge takes the jobs' commands by id. A job that has given up a window, or has ended, wants no more of its results.
func (a *apparatus) judge(logged map[string]*reprisev1.Command) (harms []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var busyUntil [apparatusDevices]time.Time
	ran := map[string]bool{}
	for _, s := range a.spells {
		harm := func(id, what string) { harms = append(harms, fmt.Sprintf("after %s: %s %s", s.fault, id, what)) }
		if early := busyUntil[s.device].Sub(s.start); early > 0 {
			harm(s.circuits[0], fmt.Sprintf("began %v before another had ended", early))
		}
		busyUntil[s.device] = s.end
		for i, id := range s.circuits {
			switch c := logged[id]; {
			case ran[id]:
				harm(id, "ran twice")
			case c == nil:
				harm(id, "ran, but is not in the log")
			case c.Value != nil && (s.results == nil || !strings.Contains(c.Value.GetJson(), s.results[i])):
				harm(id, "has a result that is not its own")
			case c.Value == nil && s.inTime && c.Error != "cancelled" && c.Error != "job_ended":
				harm(id, "was returned in time, but the log has "+strconv.Quote(c.Error))
			}
			ran[id] = true
		}
	}
	return harms
}

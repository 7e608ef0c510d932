package provider

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/device/qasm"
	"github.com/reprise-grid/reprise/internal/device/runner"
)

// A device that takes many circuits as one job gets the next rows and waiting commands with the one whose turn it is.
// The task of that one passes on all their results, in order. journal/lists-of-circuits.md has the reasons.

const (
	// A job is begun once no more commands have come for quietBeforeJob.
	quietBeforeJob = 10 * time.Millisecond
	// A circuit whose result could have over sharedBytes runs alone, since it may have to be split. A job's shots have jobBits at most.
	sharedBytes, jobBits = 3 << 19, 1 << 27
	// bitsOfShot is what a shot counts for besides its own.
	bitsOfShot = 16
)

// Result is what became of one of the circuits that ran together: its shots, as for [Command.Sampled], or an error.
type Result struct {
	Shots []string
	Err   error
}

// finished is the result of a circuit that ran ahead of its turn, and the status under which that began.
type finished struct {
	Result
	status *status
}

// jobError is the error of a circuit in a job. It is no reason to check the device: another has succeeded, or the first has had that done.
type jobError struct {
	error
	// stopped says that the job had been told to stop.
	stopped bool
}

var errUnanswered = errors.New("the device gave no result for the job that this circuit was in")

// rowsFrom yields a request's circuits from a row on.
func (dev *device) rowsFrom(t *runner.Task, whole runner.Request, first int) iter.Seq[*Command] {
	return func(yield func(*Command) bool) {
		circuit := templateOf(whole.Program)
		count, err := whole.Inputs.Rows()
		for number := first; err == nil && number < count; number++ {
			r := whole
			if whole.IsSweep() {
				r.Inputs, r.Stream = qasm.Inputs{Fixed: whole.Inputs.Row(number)}, whole.Packed
			}
			c := circuit.fill(dev.command(t, r))
			if c.placeIn(whole, number, count); !yield(c) {
				return
			}
		}
	}
}

// job is the circuits that are to run together, and what they take.
type job struct {
	circuits []*Command
	load     load
	bits     int
	// seconds is the least, by the device's target.
	seconds float64
}

// add reports whether a circuit is like the others, and leaves them time and room.
func (j *job) add(c *Command) bool {
	dev, first := c.device, c
	if len(j.circuits) > 0 {
		first = j.circuits[0]
	}
	circuit, err := c.Circuit()
	if err != nil || c.Shots != first.Shots || c.Stream != first.Stream || len(j.circuits) == dev.Together {
		return false
	}
	bits, seconds := c.Shots*(circuit.Bits+len(circuit.Registers)+bitsOfShot), float64(c.Shots)*c.leastShotSeconds(dev.status.Load().target)
	isLarge := bits > sharedBytes && (!c.Stream || bits/4 > sharedBytes) // Shots are packed four bits to a byte.
	load, left := j.load.with(c), c.task.Left().Seconds()
	if isLarge || j.bits+bits > jobBits || j.seconds+seconds > 0.9*left || c != first && !dev.paces.of(c).allows(load, left) {
		return false
	}
	j.circuits, j.load, j.bits, j.seconds = append(j.circuits, c), load, j.bits+bits, j.seconds+seconds
	return true
}

func (j *job) addAll(circuits iter.Seq[*Command]) bool {
	for c := range circuits {
		if !j.add(c) {
			return false
		}
	}
	return true
}

// gather returns a circuit with those that may run with it, in order.
func (dev *device) gather(first *Command) []*Command {
	var j job
	if dev.Together < 2 || !j.add(first) {
		return []*Command{first}
	} else if first.laterRows != nil && !j.addAll(first.laterRows) {
		return j.circuits
	}
	own, waiting := j.circuits, first.task.Waiting(dev.Together-len(j.circuits), quietBeforeJob)
	for _, next := range waiting {
		if r, err := next.Request(); err != nil || !r.MayShareAJob() || !j.addAll(dev.rowsFrom(next, r, 0)) {
			break
		}
	}
	if joined := laterCommands(j.circuits); joined > 0 && !first.task.Join(waiting[:joined]) {
		return own
	}
	return j.circuits
}

// laterCommands counts those to which the circuits belong, but for the first's.
func laterCommands(circuits []*Command) (count int) {
	for i := 1; i < len(circuits); i++ {
		if circuits[i].task != circuits[i-1].task {
			count++
		}
	}
	return count
}

// runFirst runs a circuit whose turn it is, and with it any others that the device can take.
func (dev *device) runFirst(c *Command, under *status) (any, error) {
	t := c.task
	for circuits := dev.gather(c); ; circuits = circuits[:len(circuits)/2] {
		last := circuits[len(circuits)-1]
		t.Calling(last.task == t && last.needsLaterRows)
		if t.AwaitNews(t.Work()); t.Work().Err() != nil {
			t.KeepJoined(0)
			return nil, t.Work().Err()
		}
		if t.KeepJoined(laterCommands(circuits)); len(circuits) == 1 {
			return dev.runAlone(c)
		}
		if result, ran := dev.runJob(circuits, under); ran {
			return result.outcome(c)
		}
	}
}

func (dev *device) runAlone(c *Command) (any, error) {
	began := time.Now()
	value, err := dev.Run(c.task.Work(), c)
	if err == nil {
		runner.Returned(c.task.Context())
	}
	if err == nil && dev.Together > 1 {
		dev.paces.of(c).saw(loadOf(c), time.Since(began).Seconds())
	}
	return value, err
}

// runJob returns the first circuit's result and keeps the others', unless the device says that it has run none.
func (dev *device) runJob(circuits []*Command, under *status) (first Result, ran bool) {
	t, began := circuits[0].task, time.Now()
	t.Shared.Store(true)
	defer t.Shared.Store(false)
	dev.keep(circuits, failures(len(circuits), jobError{error: errUnanswered}), under) // These stand if it panics.
	results, err := dev.RunTogether(t.Work(), circuits)
	if err != nil || len(results) > len(circuits) {
		results = failures(len(circuits), cmp.Or(err, errors.New("the device gave more results than its job had circuits")))
	}
	ranInVain := true
	for i := len(results) - 1; i >= 0; i-- {
		if results[i].Err == nil {
			ranInVain = false
		} else if i > 0 || !ranInVain {
			results[i].Err = jobError{results[i].Err, ranInVain && t.Work().Err() != nil}
		}
	}
	if !ranInVain {
		runner.Returned(t.Context())
	}
	switch pace, took := dev.paces.of(circuits[0]), time.Since(began); {
	case t.Left() <= 0 && ranInVain:
		pace.sawCut(loadOf(circuits...), took.Seconds())
	case !ranInVain && !slices.ContainsFunc(results, func(r Result) bool { return r.Err != nil }):
		pace.saw(loadOf(circuits[:len(results)]...), took.Seconds())
	}
	if dev.keep(circuits[:len(results)], results, under); len(results) == 0 {
		return Result{}, false
	}
	t.KeepJoined(laterCommands(circuits[:len(results)]))
	return results[0], true
}

func failures(count int, err error) []Result { return slices.Repeat([]Result{{Err: err}}, count) }

// keep holds the results of a job's later circuits for their turns.
func (dev *device) keep(circuits []*Command, results []Result, under *status) {
	dev.ahead = map[string]finished{}
	for i := 1; i < len(circuits); i++ {
		dev.ahead[circuits[i].ID], dev.aheadOf = finished{results[i], under}, circuits[0].task
	}
}

func (r Result) outcome(c *Command) (any, error) {
	if r.Err != nil {
		return nil, r.Err
	}
	return c.Sampled(r.Shots)
}

// hasRun reports whether a circuit has run ahead of its turn.
func (dev *device) hasRun(id string) bool {
	_, has := dev.ahead[id]
	return has
}

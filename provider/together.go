package provider

import (
	"cmp"
	"errors"
	"iter"
	"time"

	"github.com/reprise-grid/reprise/internal/device/qasm"
	"github.com/reprise-grid/reprise/internal/device/runner"
)

// A device that takes many circuits as one job gets the next rows and waiting commands with the one whose turn it is.
// Their results are kept until their own turns come, which is at once. journal/lists-of-circuits.md has the reasons.

const (
	// A job is begun once no more commands have come for quietBeforeJob.
	quietBeforeJob = 10 * time.Millisecond
	// firstJobCircuits bounds a job while nothing says how long a circuit takes.
	firstJobCircuits = 64
	// A circuit whose result could have over sharedBytes runs alone, since it may have to be split. A job's shots have jobBits at most.
	sharedBytes, jobBits = 3 << 19, 1 << 27
	// bitsOfShot is what a shot counts for besides its own.
	bitsOfShot = 16
	// After a job that its window has cut off, the next is smaller by this factor.
	shrinkage = 8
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

// jobError is the error of a circuit that was not the first of its job. The first has had the device checked.
type jobError struct {
	error
	// stopped says that the job had been told to stop.
	stopped bool
}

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
			if c.ID = rowID(c.ID, whole, number); !yield(c) {
				return
			}
		}
	}
}

// job is the circuits that are to run together, and what they take.
type job struct {
	circuits    []*Command
	shots, bits int
	seconds     float64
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
	bits, seconds := c.Shots*(circuit.Bits+len(circuit.Registers)+bitsOfShot), float64(c.Shots)*max(c.leastShotSeconds(dev.status.Load().target), dev.shotTook)
	isUnknown := seconds == 0 && len(j.circuits) == firstJobCircuits
	isLarge := bits > sharedBytes && (!c.Stream || bits/4 > sharedBytes) // Shots are packed four bits to a byte.
	if isUnknown || isLarge || j.bits+bits > jobBits || j.seconds+seconds > 0.9*c.task.Left().Seconds() {
		return false
	}
	j.circuits, j.shots, j.bits, j.seconds = append(j.circuits, c), j.shots+c.Shots, j.bits+bits, j.seconds+seconds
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
func (dev *device) gather(first *Command) (j job) {
	if dev.Together < 2 || !j.add(first) || first.laterRows != nil && !j.addAll(first.laterRows) {
		return j
	}
	own, joined := j, 0
	for _, next := range first.task.Waiting(dev.Together-len(j.circuits), quietBeforeJob) {
		had := len(j.circuits)
		r, err := next.Request()
		whole := err == nil && j.addAll(dev.rowsFrom(next, r, 0))
		if len(j.circuits) == had {
			break
		} else if joined++; !whole {
			break
		}
	}
	if joined > 0 && !first.task.Join(joined) {
		return own
	}
	return j
}

// runFirst runs a circuit whose turn it is, and with it any others that the device can take.
func (dev *device) runFirst(c *Command, under *status) (any, error) {
	t, j := c.task, dev.gather(c)
	if t.AwaitNews(t.Work()); t.Work().Err() != nil {
		return nil, t.Work().Err()
	}
	began := time.Now()
	if len(j.circuits) < 2 {
		value, err := dev.Run(t.Work(), c)
		if err == nil { // A job's own cost is in that, so it can only show that circuits have become quicker.
			dev.shotTook = min(dev.shotTook, time.Since(began).Seconds()/float64(c.Shots))
		}
		return value, err
	}
	t.Shared.Store(true)
	defer t.Shared.Store(false)
	results, err := dev.RunTogether(t.Work(), j.circuits)
	if took := time.Since(began); t.Left() <= 0 && took > t.WindowLength()/2 {
		dev.shotTook = shrinkage * took.Seconds() / float64(j.shots)
	} else if len(results) > 0 && results[0].Err == nil {
		dev.shotTook = took.Seconds() / float64(len(results)*c.Shots)
	}
	if err != nil || len(results) == 0 || len(results) > len(j.circuits) {
		return nil, cmp.Or(err, errors.New("the device did not give one result for each circuit that it ran"))
	}
	dev.ahead = map[string]finished{}
	for i, result := range results[1:] {
		if result.Err != nil {
			result.Err = jobError{result.Err, t.Work().Err() != nil}
		}
		dev.ahead[j.circuits[i+1].ID] = finished{result, under}
	}
	return results[0].outcome(c)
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

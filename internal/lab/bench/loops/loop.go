// Package loops is the load of the closed-loop benchmark. Each job runs loop.star on a device
// of its own, which works out from its own answers what the next command must be.
package loops

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Program is what every job runs.
//
//go:embed loop.star
var Program string

const (
	shots = 1024
	// spareTime is how much longer than the run a window is, for the time in which the jobs are submitted.
	spareTime = time.Hour
)

// Plan says what to run.
type Plan struct {
	// Run makes the names of providers unique in a cluster.
	Run      string
	Seed     uint64
	Jobs     int
	Duration time.Duration
	// DeviceTime is the mean time that a command takes. Each takes from none to twice that.
	DeviceTime time.Duration
}

// WarmUp is the part of the run that is not scored.
func (p *Plan) WarmUp() time.Duration { return p.Duration / 10 }

// Loop is one job, as its device sees it. The provider's lock guards what changes.
type Loop struct {
	plan   *Plan
	device string
	random *rand.Rand
	// first is the job's argument. theta and iterations are what it must hold now.
	first, theta float64
	iterations   uint64
	// wrong describes the first command that was not the expected one.
	wrong error
}

func newLoop(plan *Plan, number int, device string) *Loop {
	random := rand.New(rand.NewPCG(plan.Seed, uint64(number)))
	theta := (0.1 + 0.8*random.Float64()) * math.Pi
	return &Loop{plan: plan, device: device, random: random, first: theta, theta: theta}
}

// Submission returns the request for the loop's job.
func (l *Loop) Submission(program string) (*reprisev1.SubmitRequest, error) {
	args, err := json.Marshal(map[string]any{"device": l.device, "seconds": (l.plan.Duration + spareTime).Seconds(), "shots": shots, "theta": l.first})
	return &reprisev1.SubmitRequest{Filename: "loop.star", Source: program, Spec: &reprisev1.JobSpec{ArgsJson: string(args)}}, err
}

func (l *Loop) checkCommand(text string) {
	var command struct {
		Shots  int
		Inputs struct{ Theta float64 }
	}
	if err := json.Unmarshal([]byte(text), &command); l.wrong == nil && (err != nil || command.Shots != shots || command.Inputs.Theta != l.theta) {
		l.wrong = fmt.Errorf("command %d on %s has %d shots and theta %v, and must have %d and %v",
			l.iterations+1, l.device, command.Shots, command.Inputs.Theta, shots, l.theta)
	}
}

// measure appends an outcome with noise, and takes the step that the job must take on it.
func (l *Loop) measure(outcome []byte) []byte {
	n00, n11 := l.random.IntN(8), l.random.IntN(8)
	rest := shots - n00 - n11
	n10 := min(max(int(float64(rest)*(1-math.Cos(l.theta))/2+16*l.random.NormFloat64()), 0), rest)
	n01 := rest - n10

	// Each conversion rounds, so that no processor fuses a product with a sum.
	term := func(weight float64, balance int) float64 { return float64(weight * (float64(balance) / shots)) }
	energy := term(0.4, n00-n01+n10-n11) + term(-0.4, n00+n01-n10-n11) + term(-0.01, n00-n01-n10+n11)
	l.theta -= float64(0.5 * energy)
	l.iterations++
	return fmt.Appendf(outcome, `{"counts":{"00":%d,"01":%d,"10":%d,"11":%d}}`, n00, n01, n10, n11)
}

func (l *Loop) checkEnd(job *reprisev1.Job) error {
	var result struct {
		Theta      float64
		Iterations uint64
	}
	switch err := json.Unmarshal([]byte(job.Result.GetJson()), &result); {
	case l.wrong != nil:
		return l.wrong
	case job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED:
		return fmt.Errorf("job %d is %v: %s", job.Id, job.State, job.Error)
	case err != nil || result.Theta != l.theta || result.Iterations != l.iterations:
		return fmt.Errorf("job %d returned %s, and must return theta %v after %d iterations", job.Id, job.Result.GetJson(), l.theta, l.iterations)
	}
	return nil
}

package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

const (
	year = 365 * 24 * time.Hour
	// mostClocks begins the problem that stands for all of them.
	mostClocks = "most journal nodes' clocks"
	// timeSlack is how far logical time may be from this machine's while the cluster's clocks are wrong.
	timeSlack = 2 * time.Second
	sleeper   = "def main(args):\n    began = now()\n    sleep(0.2)\n    return now() - began\n"
)

func skewed(ahead time.Duration) nodeScript {
	return func(s *Stage, ctx context.Context, id model.NodeID) error {
		return s.whileSkewed(ctx, ahead, id.String()+": its clock", id)
	}
}

func allSkewed(ahead time.Duration) script {
	return func(s *Stage, ctx context.Context) error {
		s.fault.Single = true // It has no more right to stall a route.
		return s.whileSkewed(ctx, ahead, mostClocks, s.Cluster.Nodes()...)
	}
}

// behindAndDown leaves the control lane's leader with one peer, whose clock is behind.
func (s *Stage) behindAndDown(ctx context.Context) error {
	first, err := s.pick(ctx, leader)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(s.nodes(model.Journal), func(id model.NodeID) bool { return id == first })
	if len(others) != 2 || s.Cluster.Replicas != 3 {
		return errors.New("this fault needs three journal nodes that each hold every lane")
	}
	return s.during(ctx, workload.Kill, others[0], func() error { return skewed(-time.Hour)(s, ctx, others[1]) })
}

// whileSkewed demands that the cluster names the wrong clocks, keeps true time, and stops naming them once they are right.
func (s *Stage) whileSkewed(ctx context.Context, ahead time.Duration, problem string, nodes ...model.NodeID) error {
	if err := s.skew(ahead, nodes...); err != nil {
		return err
	}
	s.hold(ctx)
	recorder := s.Load.Recorder
	recorder.Must(trace.Recovery, "naming a wrong clock", s.awaitProblem(ctx, problem, true))
	recorder.Must(trace.Recovery, "keeping time while a clock is wrong", s.keepsTime(ctx))
	if err := errors.Join(s.goesOn(ctx), s.skew(0, nodes...)); err != nil {
		return err
	}
	recorder.Must(trace.Recovery, "noticing that a clock is right again", s.awaitProblem(ctx, problem, false))
	return nil
}

func (s *Stage) skew(ahead time.Duration, nodes ...model.NodeID) error {
	return forEach(nodes, func(id model.NodeID) error { return s.Injector.Skew(id, ahead) })
}

// restartAhead starts the whole cluster with clocks a year ahead. It must name them, go on, and have the true time once they are right.
func (s *Stage) restartAhead(ctx context.Context) error {
	nodes, recorder := s.Cluster.Nodes(), s.Load.Recorder
	if err := s.restartAfter(ctx, func(id model.NodeID) error { return s.skew(year, id) }, nodes...); err != nil {
		return err
	}
	recorder.Must(trace.Recovery, "naming clocks that were wrong at the start", s.awaitProblem(ctx, mostClocks, true))
	if err := errors.Join(s.goesOn(ctx), s.skew(0, nodes...)); err != nil {
		return err
	}
	recorder.Must(trace.Recovery, "noticing that the clocks are right again", s.awaitProblem(ctx, mostClocks, false))
	recorder.Must(trace.Recovery, "keeping time after a start with wrong clocks", s.keepsTime(ctx))
	return nil
}

// SkipDay has logical time jump a day ahead for good, and waits until the lanes have dropped what they keep only for a time.
func (s *Stage) SkipDay(ctx context.Context) error {
	const day, sweep = 24 * time.Hour, 512
	if err := s.skew(day, s.Cluster.Nodes()...); err != nil {
		return err
	}
	if err := s.awaitProblem(ctx, mostClocks, true); err != nil {
		return err
	}
	if err := s.operator().AcceptClocks(ctx, time.Now().Add(day)); err != nil {
		return err
	}
	jumped, err := s.status(ctx)
	if err != nil {
		return err
	}
	return load.Await(ctx, func() error {
		status, err := s.status(ctx)
		if err == nil && status.VerifiedEpoch/sweep <= jumped.Epoch/sweep {
			err = fmt.Errorf("only epoch %d is verified", status.VerifiedEpoch)
		}
		return err
	})
}

func (s *Stage) awaitProblem(ctx context.Context, start string, want bool) error {
	return load.Await(ctx, func() error {
		status, err := s.status(ctx)
		if err == nil && slices.ContainsFunc(status.Problems, func(p string) bool { return strings.HasPrefix(p, start) }) != want {
			err = fmt.Errorf("the problems are %q", status.Problems)
		}
		return err
	})
}

// keepsTime runs a job that sleeps, and holds its times against this machine's clock.
func (s *Stage) keepsTime(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, load.Patience)
	defer cancel()
	began := time.Now()
	job, err := s.Load.API.Submit(ctx, &reprisev1.SubmitRequest{Filename: "sleeper.star", Source: sleeper})
	if err == nil {
		job, err = s.Load.API.Wait(ctx, job.Id)
	}
	if err != nil {
		return fmt.Errorf("a job that sleeps did not end: %w", err)
	}
	return judgeSleep(job, began, time.Now())
}

func judgeSleep(job *reprisev1.Job, began, ended time.Time) error {
	if at := job.SubmittedAt.AsTime(); at.Before(began.Add(-timeSlack)) || at.After(ended.Add(timeSlack)) {
		return fmt.Errorf("a job that was submitted at %v says %v", began, at)
	}
	if slept, err := strconv.ParseFloat(job.Result.GetJson(), 64); err != nil || slept < 0.199 || slept > (ended.Sub(began)+timeSlack).Seconds() {
		return fmt.Errorf("a sleep of 0.2 s within %v gave %q", ended.Sub(began), job.Result.GetJson())
	}
	return nil
}

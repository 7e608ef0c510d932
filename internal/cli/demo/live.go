package demo

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/examples"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// These keep both jobs running for several seconds, so that the failures come in mid-run.
	vqeArgs    = `{"iterations": 60}`
	maxcutArgs = `{"rounds": 80}`
	outage     = 2 * time.Second
	pollEvery  = 20 * time.Millisecond

	exactEnergy     = -1.85728
	energyTolerance = 0.01
	maximumCut      = 12
	// messagesPerStep go to the outsider before and after each failure.
	messagesPerStep = 5
)

func (d *demo) start(ctx context.Context) error {
	d.step("Starting %d journal nodes, %d workers and %d providers of noisy devices, each a process", len(d.cluster.Journals), liveWorkers, len(d.cluster.Agents))
	return d.cluster.Start(ctx)
}

func (d *demo) submit(ctx context.Context) error {
	d.step("Submitting the jobs of three researchers")
	for _, s := range []struct {
		job                      **reprisev1.Job
		owner, name, args, about string
	}{
		{&d.vqe, "ada", "vqe_h2", vqeArgs, "finds the ground state of H2 on a quantum device"},
		{&d.maxcut, "grace", "maxcut", maxcutArgs, "cuts the Petersen graph on an analog device"},
		{&d.outsider, "edsger", "counter", "", "adds up messages, and has nothing to do with either"},
	} {
		source, err := examples.Programs.ReadFile(s.name + ".star")
		if err != nil {
			return err
		}
		*s.job, err = d.api.As(s.owner).Submit(ctx, &reprisev1.SubmitRequest{
			Filename: s.name + ".star", Source: string(source), Spec: &reprisev1.JobSpec{Name: s.name, ArgsJson: s.args},
		})
		if err != nil {
			return err
		}
		d.say("%s %s", d.name((*s.job).Id), s.about)
	}
	return nil
}

func (d *demo) checkpoint(ctx context.Context) (err error) {
	if err := d.messageOutsider(ctx); err != nil {
		return err
	}
	if d.report.Checkpoint, err = operator.Checkpoint(ctx, d.api); err == nil {
		d.step("Took a checkpoint at epoch %d, with all three running", d.report.Checkpoint)
	}
	return err
}

// messageOutsider gives the outsider work, so that the containment tests have records of it to compare.
func (d *demo) messageOutsider(ctx context.Context) error {
	session, err := d.api.OpenSession(ctx, nil)
	if err != nil {
		return err
	}
	defer session.Close()
	one := client.Message{Job: d.outsider.Id, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: "1"}}}
	for range messagesPerStep {
		if err := session.Send(ctx, one); err != nil {
			return err
		}
	}
	return nil
}

// failProvider takes down the provider on which the VQE job holds a window.
func (d *demo) failProvider(ctx context.Context) error {
	var provider string
	for ; provider == ""; history.Sleep(ctx, pollEvery) {
		held, err := client.Call(ctx, d.api, client.API.ListReservations, &reprisev1.ListReservationsRequest{Job: d.vqe.Id})
		if err = errors.Join(err, d.stillRunning(ctx)); err != nil {
			return err
		}
		for _, r := range held.Reservations {
			if time.Until(r.End.AsTime()) > time.Second {
				provider, _, _ = strings.Cut(r.Device, "/")
			}
		}
	}
	d.step("Failing the provider %s for %v", provider, outage)
	request := &reprisev1.ControlDeviceRequest{Target: provider, Action: "fail", ForMs: uint32(outage.Milliseconds())}
	if _, err := client.CallSlow(ctx, d.api, time.Second, client.API.ControlDevice, request); err != nil {
		return err
	}
	for ; d.fault == nil; history.Sleep(ctx, pollEvery) {
		logged, err := client.Call(ctx, d.api, client.API.ListFaults, &reprisev1.ListFaultsRequest{})
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(logged.Faults, func(f *reprisev1.Fault) bool { return f.Reason == reprisev1.Reason_REASON_PROVIDER_OUTAGE }); i >= 0 {
			d.fault = logged.Faults[i]
		}
	}
	d.report.Fault = d.fault.Id
	return d.messageOutsider(ctx)
}

// killWorker kills a worker that runs a copy of the VQE job.
func (d *demo) killWorker(ctx context.Context) error {
	status, err := client.Call(ctx, d.api, client.API.GetCluster, &reprisev1.GetClusterRequest{})
	if err != nil {
		return err
	}
	cell := model.CellOf(model.JobID(d.vqe.Id), 0, int(d.vqe.Lanes))
	for _, shard := range status.Lanes[cell.Lane()].Shards {
		if int(shard.Shard) == cell.Shard() && len(shard.Workers) > 0 {
			d.report.KilledWorker = shard.Workers[0]
		}
	}
	worker, err := model.ParseNode(d.report.KilledWorker)
	if err != nil {
		return fmt.Errorf("no worker runs %s: %w", d.name(d.vqe.Id), err)
	}
	d.step("Killing %s with SIGKILL, while it runs %s", worker, d.name(d.vqe.Id))
	return errors.Join(d.cluster.Kill(worker), d.stillRunning(ctx), d.messageOutsider(ctx))
}

func (d *demo) stillRunning(ctx context.Context) error {
	for _, id := range []uint64{d.vqe.Id, d.maxcut.Id} {
		if job, err := d.api.Job(ctx, id); err != nil {
			return err
		} else if client.Final(job.State) {
			return fmt.Errorf("%s ended before the failures that it should meet: %v %s", d.name(id), job.State, job.Error)
		}
	}
	return nil
}

func (d *demo) answers(ctx context.Context) error {
	d.step("Waiting for the answers")
	var got struct {
		Energy     float64
		Cut, Total int
	}
	if err := errors.Join(d.result(ctx, d.vqe, &got), d.result(ctx, d.maxcut, &got)); err != nil {
		return err
	}
	if _, err := d.api.Finish(ctx, d.outsider.Id); err != nil {
		return err
	}
	if err := d.result(ctx, d.outsider, &got); err != nil {
		return err
	}
	const sent = 3 * messagesPerStep
	d.report.Energy, d.report.Cut = got.Energy, got.Cut
	d.say("%s: %.5f hartree; the exact energy is %.5f", d.name(d.vqe.Id), got.Energy, exactEnergy)
	d.say("%s: a cut of %d edges; the maximum is %d", d.name(d.maxcut.Id), got.Cut, maximumCut)
	d.say("%s: counted %d of %d messages", d.name(d.outsider.Id), got.Total, sent)
	if math.Abs(got.Energy-exactEnergy) > energyTolerance || got.Cut != maximumCut || got.Total != sent {
		return errors.New("an answer is wrong")
	}
	return nil
}

package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/replay"
)

// scope tells whom the outage reached, as the grid logged it.
func (d *demo) scope(ctx context.Context) error {
	logged, err := client.Call(ctx, d.api, client.API.ListFaults, &reprisev1.ListFaultsRequest{Fault: d.fault.Id})
	if err != nil {
		return err
	} else if len(logged.Faults) != 1 {
		return fmt.Errorf("fault %d is no longer listed", d.fault.Id)
	}
	f := logged.Faults[0]
	d.step("The scope of fault %d, which took down %s in epoch %d", f.Id, strings.Join(f.Devices, ", "), f.Epoch)
	inside := slices.Concat(f.Joined, f.Heirs)
	for _, a := range f.Affected {
		d.say("%s is affected: %s; windows revoked: %d", d.name(a.Job), format.Name(a.Action), a.Revoked)
		inside = append(inside, a.Job)
	}
	for _, job := range f.Joined {
		d.say("%s asked for a device while it was down", d.name(job))
	}
	for _, job := range f.Heirs {
		d.say("%s got time that the fault freed", d.name(job))
	}
	if len(f.ExposedDevices) > 0 {
		d.say("their later requests can reach others through %s", strings.Join(f.ExposedDevices, ", "))
	}
	if !slices.Contains(inside, d.vqe.Id) || slices.Contains(inside, d.outsider.Id) {
		return fmt.Errorf("the scope should hold %s and not %s", d.name(d.vqe.Id), d.name(d.outsider.Id))
	}
	d.say("%s is outside it", d.name(d.outsider.Id))
	return nil
}

func (d *demo) replay(ctx context.Context) error {
	d.step("Replaying the whole grid from the checkpoint, on %d new workers instead of %d, with no devices", replayWorkers, liveWorkers)
	report, err := replay.Grid(ctx, operator.History(d.api), replay.Options{
		From: d.report.Checkpoint, Through: d.lastEpoch, Workers: replayWorkers, Command: d.ReplayWorker,
	})
	if err != nil {
		return err
	}
	d.report.EpochsVerified = report.EpochsVerified
	if v := report.Divergence; v != nil {
		d.report.Divergences++
		return fmt.Errorf("the replay diverges in epoch %d, at record %d of job %d: recorded %s, replayed %s", v.Epoch, v.Index, v.Job, v.Recorded, v.Replayed)
	}
	d.say("all %d epoch hashes match those saved live, from epoch %d through %d", report.EpochsVerified, report.From+1, report.Through)
	d.say("the last is %x", report.Hash)
	return nil
}

func (d *demo) containment(ctx context.Context) error {
	d.step("Replaying it twice more, with the fault deleted")
	verdicts, err := replay.WhatIfBothWays(ctx, operator.History(d.api), d.fault, replay.WhatIfOptions{Through: d.lastEpoch})
	if err != nil {
		return err
	}
	compared := math.MaxInt
	for i, how := range []string{"keeping every other input", "deriving all traffic between jobs afresh"} {
		v := verdicts[i]
		changed := make([]string, len(v.Changed))
		for i, c := range v.Changed {
			changed[i] = fmt.Sprintf("%s, %s", d.name(uint64(c.Job)), cmp.Or(c.Excuse, "OUTSIDE THE SCOPE"))
		}
		d.say("%s: %d of %d outside the scope are byte-identical", how, v.Compared-len(v.Breaches()), v.Compared)
		d.say("  changed: %s", strings.Join(changed, "; "))
		compared = min(compared, v.Compared)
		switch {
		case !v.Contained():
			return fmt.Errorf("fault %d fails containment test %d", d.fault.Id, i+1)
		case len(v.Changed) == 0:
			return errors.New("deleting the fault changed nothing, so the test shows nothing")
		}
	}
	d.report.FaultsContained, d.report.OutsidersCompared = d.report.FaultsContained+1, compared
	return nil
}

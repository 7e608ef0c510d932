package commands

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

func newFaultsCommand() *cobra.Command {
	var request reprisev1.ListFaultsRequest
	command := connected(&cobra.Command{
		Use:   "faults [FAULT]",
		Short: "List faults, or show the scope of one",
		Long: "List faults, newest first, or show the scope of one.\n\n" +
			"With --job, this also lists what was done to each of that job's processes, including after\n" +
			"errors that its own supervisors handled.",
		Example: "  reprise faults\n  reprise faults 412\n  reprise faults --job 7 --json",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, r remote, args []string) (err error) {
		if request.Fault, err = optionalID("fault", args); err != nil {
			return err
		}
		faults, err := r.faults(ctx, &request)
		if err != nil {
			return err
		}
		report, text := object("faults", format.List(faults)), listFaults(faults)
		if request.Fault != 0 {
			text = describeFault(faults[0])
		} else if n := len(faults); n > 0 && n == int(request.Limit) {
			defer r.note("For older faults, add --before %d", faults[n-1].Id)
		}
		if request.Job != 0 {
			actions, rows, err := r.processActions(ctx, request.Job, request.Fault)
			if err != nil {
				return err
			}
			report, text = report.With("processes", actions), text+"\n"+rows.String()
		}
		return r.result(report, text)
	})
	flags := command.Flags()
	flags.Uint64Var(&request.Job, "job", 0, "only the faults of this job, with the action on each process")
	flags.Uint64Var(&request.Before, "before", 0, "start below this `fault`")
	flags.Uint32Var(&request.Limit, "limit", 100, "the most faults to list")
	return command
}

// faults lists faults. If the request names one, exactly that one is returned.
func (r remote) faults(ctx context.Context, request *reprisev1.ListFaultsRequest) ([]*reprisev1.Fault, error) {
	faults, _, err := gather(request.Before, request.Limit, func(before uint64, limit uint32) ([]*reprisev1.Fault, uint64, error) {
		page := &reprisev1.ListFaultsRequest{Fault: request.Fault, Job: request.Job, Before: before, Limit: limit}
		response, err := client.Call(ctx, r.api, client.API.ListFaults, page)
		return response.GetFaults(), response.GetNextBefore(), err
	})
	if err == nil && request.Fault != 0 && len(faults) == 0 {
		err = fmt.Errorf("there is no fault %d that you may see; `reprise faults` lists them", request.Fault)
	}
	return faults, err
}

func listFaults(faults []*reprisev1.Fault) string {
	rows := newTable("FAULT", "TIME", "REASON", "AFFECTED", "JOINED", "HEIRS", "REVOKED", "DEVICES")
	for _, f := range faults {
		rows.add(f.Id, f.At, format.Name(f.Reason), len(f.Affected), len(f.Joined), len(f.Heirs), f.Revoked, f.Devices)
	}
	return rows.String()
}

func describeFault(f *reprisev1.Fault) string {
	t := new(table)
	t.detail("fault", f.Id)
	t.detail("time", f.At)
	t.detail("epoch", f.Epoch)
	t.detail("reason", format.Name(f.Reason))
	t.detail("detail", f.Detail)
	t.detail("devices", f.Devices)
	var affected strings.Builder
	unlisted := int64(f.Revoked)
	for _, a := range f.Affected {
		unlisted -= int64(a.Revoked)
		fmt.Fprintf(&affected, "job %d: %s, %d revoked", a.Job, cmp.Or(format.Name(a.Action), "no action"), a.Revoked)
		if a.ThroughJob != 0 {
			fmt.Fprintf(&affected, ", in the group of job %d", a.ThroughJob)
		}
		affected.WriteByte('\n')
	}
	if unlisted > 0 {
		fmt.Fprintf(&affected, "jobs that are not listed: %d revoked\n", unlisted)
	}
	t.detail("affected", affected.String())
	t.detail("joined later", f.Joined)
	t.detail("heirs", f.Heirs)
	t.detail("exposed devices", f.ExposedDevices)
	t.detail("exposed jobs", f.ExposedJobs)
	if f.FreedRoom {
		t.detail("freed room", "yes; `reprise whatif` names any job that this changed")
	}
	return t.String()
}

// processActions lists a job's escalation records, for one fault or with 0 for all.
func (r remote) processActions(ctx context.Context, job, fault uint64) ([]format.Object, *table, error) {
	actions, rows := []format.Object{}, newTable("TIME", "FAULT", "PART", "PROCESS", "ACTION", "REASON", "ERROR")
	err := r.api.Logs(ctx, &reprisev1.LogsRequest{Job: job, Kinds: []string{"escalation"}}, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			for _, record := range block.Records {
				if e := record.GetEscalation(); fault == 0 || e.GetFault() == fault {
					actions = append(actions, format.Message(e).With("part", block.Part).With("epoch", block.Epoch))
					rows.add(block.Time, nonZero(e.GetFault()), block.Part, e.GetProcess(), format.Name(e.GetAction()), format.Name(e.GetReason()), e.GetError())
				}
			}
		}
		return nil
	})
	return actions, rows, err
}

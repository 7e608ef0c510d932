package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/replay"
)

// shownChanges bounds the table of changed jobs. JSON has them all.
const shownChanges = 50

func newWhatIfCommand() *cobra.Command {
	var request reprisev1.WhatIfRequest
	command := connected(&cobra.Command{
		Use:   "whatif FAULT",
		Short: "Replay the grid without a fault, and show which jobs change",
		Long: "Replay the grid twice without a fault, and list the jobs that would have run differently.\n\n" +
			"Test 1 keeps every other input and crossing: only jobs in the scope may change.\n" +
			"Test 2 derives all crossings afresh: only jobs with an exposure path may change.\n" +
			"A job is \"crowded\" if its path is the grid's room, whose limit it met differently in the two runs.\n" +
			"The exit code is 1 if any other job changed, or if a test had no job to compare.\n\n" +
			"An operator's replay runs here. A researcher's runs on a journal node, for up to " + fmt.Sprint(debugger.MaxWhatIfEpochs) + " epochs\n" +
			"after the fault, and lists only their own and shared jobs.",
		Example: "  reprise whatif 412",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, r remote, args []string) (err error) {
		if request.Fault, err = parseID("fault", args[0]); err != nil {
			return err
		}
		progress, end := r.progress("epochs compared")
		result, err := r.whatIf(ctx, &request, progress)
		if end(); err != nil {
			return err
		}
		var failed error
		for _, test := range result.Tests {
			if test.Breaches > 0 {
				failed = errors.Join(failed, fmt.Errorf("test %d: %d jobs outside the scope change", test.Test, test.Breaches))
			} else if test.Compared == 0 {
				failed = errors.Join(failed, fmt.Errorf("test %d shows nothing about containment, since no job outside the scope was running", test.Test))
			}
		}
		return errors.Join(r.result(format.Message(result), describeCounterfactual(result)), failed)
	})
	command.Flags().Uint64Var(&request.ThroughEpoch, "through", 0, "the last `epoch` (default: the latest)")
	return command
}

// whatIf spares the journal nodes the work if the caller may read the whole journal.
func (r remote) whatIf(ctx context.Context, request *reprisev1.WhatIfRequest, progress client.Progress) (*reprisev1.Counterfactual, error) {
	caller, err := client.Call(ctx, r.api, client.API.WhoAmI, &reprisev1.WhoAmIRequest{})
	if err != nil {
		return nil, err
	} else if !caller.Operator {
		return r.api.WhatIf(ctx, request, progress)
	}
	faults, err := r.faults(ctx, &reprisev1.ListFaultsRequest{Fault: request.Fault})
	if err != nil {
		return nil, err
	}
	src := operator.History(r.api)
	head, err := src.Await(ctx, model.Epoch(faults[0].Epoch))
	if err != nil {
		return nil, err
	}
	through := cmp.Or(model.Epoch(request.ThroughEpoch), head.Chained)
	verdicts, err := replay.WhatIfBothWays(ctx, src, faults[0], replay.WhatIfOptions{Through: through, Progress: progress})
	return debugger.Counterfactual(request.Fault, through, verdicts, func(*reprisev1.Job) bool { return true }), err
}

func describeCounterfactual(result *reprisev1.Counterfactual) string {
	tests := newTable("TEST", "CROSSINGS", "HAD TO STAY THE SAME", "BREACHES", "CHANGED")
	for i, test := range result.Tests {
		tests.add(test.Test, []string{"kept", "derived afresh"}[i], test.Compared, test.Breaches, len(test.Changed))
	}
	// The last test lets the change run its course, so it says most about who is touched.
	changed := result.Tests[len(result.Tests)-1].Changed
	jobs := newTable("JOB", "NAME", "DIFFERS FROM EPOCH", "BECAUSE IT IS", "STATE", "WITHOUT THE FAULT")
	for _, c := range changed[:min(len(changed), shownChanges)] {
		jobs.add(c.Job, c.Name, c.Epoch, cmp.Or(c.Excuse, "A BREACH"), format.Name(c.State), format.Name(c.StateWithout))
	}
	return fmt.Sprintf("Without fault %d, through epoch %d:\n\n%s%s\n%s",
		result.Fault, result.ThroughEpoch, jobs, more("", uint64(len(changed)), shownChanges, "jobs; --json lists them all"), tests)
}

package commands

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// addOverloadFlags returns what adds the chosen overloads to a workload.
//
// They measure overload and the recovery from it. They are off, so that the figures are the file's:
// set one to check a change to admission. They gain no speed (journal/measuring-overload.md).
func addOverloadFlags(command *cobra.Command) func(*workload.Workload) error {
	const middle = "in the middle three fifths of the run, "
	overloads := []struct {
		flag, kind, usage string
		most, arg         float64
	}{
		{flag: "surge-starts", kind: workload.Rush, most: 100, usage: "replace jobs `K` times as often"},
		{flag: "surge-messages", kind: workload.Burst, most: 100, usage: "offer `K` times the results and client messages"},
		{flag: "hog-starts", kind: workload.HogStarts, most: 1e6, usage: "one more researcher submits `N` jobs a second, by plain HTTP with blind repeats"},
		{flag: "hog-messages", kind: workload.HogMessages, most: 1e8, usage: "one more researcher sends `N` messages a second, likewise"},
	}
	for i := range overloads {
		o := &overloads[i]
		command.Flags().Float64Var(&o.arg, o.flag, 0, middle+o.usage)
	}
	command.MarkFlagsMutuallyExclusive("hog-starts", "hog-messages")
	return func(w *workload.Workload) error {
		for _, o := range overloads {
			if !command.Flags().Changed(o.flag) {
				continue
			}
			if !(o.arg >= 1 && o.arg <= o.most) {
				return fmt.Errorf("--%s must be from 1 to %.0f", o.flag, o.most)
			}
			w.Overload(o.kind, o.arg)
		}
		return nil
	}
}

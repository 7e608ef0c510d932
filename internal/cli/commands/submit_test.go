package commands

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestArgKeepsTheOrderOfArguments(t *testing.T) {
	const recorded = `{"z": 1.0, "a": {"y": 1, "b": 2}, "m": 3.0}`
	for args, want := range map[string]string{
		"m=3.0":           `{"z":1.0,"a":{"y":1,"b":2},"m":3.0}`,
		"y=1 z=x b=2 y=4": `{"z":"x","a":{"y":1,"b":2},"m":3.0,"y":4,"b":2}`,
	} {
		command, o := new(cobra.Command), &rerunOptions{submitOptions: submitOptions{args: strings.Fields(args)}, program: "-"}
		command.SetIn(strings.NewReader("def main(args): pass"))
		request, err := o.rerunRequest(command, &reprisev1.Job{Spec: &reprisev1.JobSpec{ArgsJson: recorded}})
		if err != nil || request.ArgsJson != want {
			t.Errorf("--arg %s gives %s, %v; want %s", args, request.GetArgsJson(), err, want)
		}
	}
	for _, text := range []string{"[1]", "null", "3", `{"a": 1} 2`, `{"a": 1`, `{"a": 1,}`} {
		if got, err := (&submitOptions{argsJSON: text, args: []string{"b=1"}}).arguments(new(cobra.Command)); err == nil {
			t.Errorf("--args %s is read as %s", text, got)
		}
	}
}

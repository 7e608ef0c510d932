package trials_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/cli/commands"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(commands.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}

func TestTheTrialOfALossNoticesACommandThatRunsAgain(t *testing.T) {
	recorder := trace.NewRecorder("", 0)
	if err := (trials.Loss{Dir: t.TempDir(), Binary: os.Args[0]}).TryUntold(t.Context(), recorder); err != nil {
		t.Fatal(err)
	}
	if all := recorder.Trace().Trials; !slices.ContainsFunc(all, func(trial trace.Trial) bool {
		return strings.Contains(trial.What, "twice") && trial.Want == "[]" && trial.Got == "[once]"
	}) {
		t.Errorf("the repeat went unnoticed: %v", all)
	}
}

package commands

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// A real cluster cannot be made to diverge, so this replays a journal that was tampered with.
func TestADivergenceFailsAndNamesItsEpoch(t *testing.T) {
	journal := journaltest.New(1, 1)
	journal.Run(2)
	if _, err := journal.Submit("ada", "def main(args):\n    emit('x', 1)\n", nil); err != nil {
		t.Fatal(err)
	}
	journal.Run(10)
	start := journal.Jobs[1].StartEpoch
	journal.Lanes[1].Digests[start][0].Digest[0]++
	journal.EpochHashes[start][0]++

	var stdout strings.Builder
	command := new(cobra.Command)
	command.SetOut(&stdout)
	out := newPrinter(command)
	if err := command.Flags().Set("json", "true"); err != nil {
		t.Fatal(err)
	}
	err := (&replayOptions{from: "0"}).replayGrid(t.Context(), out, journal, origin{})
	var report struct {
		Divergences     int
		FirstDivergence struct{ Epoch, Job uint64 } `json:"first_divergence"`
	}
	if json.Unmarshal([]byte(stdout.String()), &report) != nil || report.Divergences != 1 || report.FirstDivergence.Epoch != start || report.FirstDivergence.Job != 1 {
		t.Errorf("got %s, want job 1 in epoch %d", &stdout, start)
	}
	if err == nil || !strings.Contains(err.Error(), "reprise logs 1 --from") {
		t.Errorf("got the error %v", err)
	}
}

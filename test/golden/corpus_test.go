package golden

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/golden/tape"
	"github.com/reprise-grid/reprise/test/tier"
)

// Shows where a tape differs. Off, as it prints every record: set it to compare two builds. Gain not measured
// (journal/changing-rules.md).
var showRecords = flag.Bool("records", false, "print the records of each tape that TestCorpus plays")

const corpusFolder = "testdata/corpus"

func corpus(t *testing.T, name string) []tape.Tape {
	tapes, err := tape.ReadCorpus(filepath.Join(corpusFolder, name+suffix))
	if err != nil || len(tapes) == 0 {
		t.Fatalf("no tapes: %v", err)
	}
	return tapes
}

func TestCorpus(t *testing.T) {
	tier.Long(t)
	eachVersion(t, corpusFolder, func(t *testing.T, name string) {
		tapes := corpus(t, name)
		t.Run("compiled", func(t *testing.T) { wantSameBytecode(t, tapes) })
		t.Run("changed", func(t *testing.T) { wantAChangeCaught(t, tapes) })
		for _, recorded := range tapes {
			t.Run(recorded.Name, func(t *testing.T) { wantSameMarks(t, recorded) })
		}
	})
}

func wantSameMarks(t *testing.T, recorded tape.Tape) {
	t.Parallel()
	if *showRecords {
		must(t, recorded.Check(tape.Manner{Log: os.Stdout}))
		return
	}
	if must(t, recorded.Check(tape.Manner{})); !recorded.Heavy() {
		must(t, recorded.Check(tape.Manner{Restored: true, Watched: true, AskGrid: askEverything}))
	}
}

// askEverything puts every kind of question to a grid, now and then. None may change it.
func askEverything(g *grid.Grid) {
	if g.Epoch()%5 != 0 {
		return
	}
	for _, viewer := range []string{"", "ada"} {
		for _, q := range []*journalpb.Query{
			{Kind: &journalpb.Query_Job{Job: 1 + uint64(g.Epoch())/20}}, {Kind: &journalpb.Query_RequestId{RequestId: "1"}},
			{Kind: &journalpb.Query_Jobs{Jobs: new(reprisev1.ListJobsRequest)}}, {Kind: &journalpb.Query_Devices{Devices: new(reprisev1.ListDevicesRequest)}},
			{Kind: &journalpb.Query_Reservations{Reservations: new(reprisev1.ListReservationsRequest)}},
			{Kind: &journalpb.Query_Faults{Faults: new(reprisev1.ListFaultsRequest)}},
			{Kind: &journalpb.Query_Tokens{}}, {Kind: &journalpb.Query_AgentOf{AgentOf: "p"}}, {Kind: &journalpb.Query_Usage{}},
		} {
			q.Viewer = viewer
			g.Query(q)
		}
	}
	for _, agent := range g.Agents() {
		g.Schedule(agent.Node)
	}
}

// Until the rules change, either release may compile a submission, and its retry.
func wantSameBytecode(t *testing.T, tapes []tape.Tape) {
	seen := map[string]bool{}
	for _, recorded := range tapes {
		for in := range model.Inputs(recorded.Inputs) {
			if p := starts.Of(in).GetProgram(); p.GetSource() != "" && !seen[p.Source] {
				set, err := rules.For(starts.Of(in).Semantics)
				must(t, err)
				seen[p.Source] = true
				if again, _, err := cell.CompileUnder(set, p.Filename, []byte(p.Source)); !bytes.Equal(again.GetBytecode(), p.Bytecode) {
					t.Errorf("%s: the program compiles differently: %v", recorded.Name, err)
				}
			}
		}
	}
	if len(seen) < 200 {
		t.Errorf("only %d programs were found", len(seen))
	}
}

func wantAChangeCaught(t *testing.T, tapes []tape.Tape) {
	changed := tapes[slices.IndexFunc(tapes, func(t tape.Tape) bool { return t.Name == "grid/calendar" })]
	if changed.Inputs = bytes.Replace(changed.Inputs, []byte("ada"), []byte("adb"), 1); changed.Check(tape.Manner{}) == nil {
		t.Error("no difference was found")
	}
}

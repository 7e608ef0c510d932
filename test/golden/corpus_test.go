package golden

import (
	"bytes"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/golden/tape"
)

var showRecords = flag.Bool("records", false, "print the records of each tape that TestCorpus plays")

// eachTape runs a test on every tape of the release's corpus, side by side.
func eachTape(t *testing.T, test func(t *testing.T, packed []byte, want []tape.Mark)) {
	folder := t.TempDir()
	unpack(t, filepath.Join("testdata", "corpus", released+suffix), folder)
	paths, err := fs.Glob(os.DirFS(folder), "*/*"+tape.Suffix)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no tapes: %v", err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(path, tape.Suffix)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			packed, err := os.ReadFile(filepath.Join(folder, path))
			must(t, err)
			saved, err := os.ReadFile(filepath.Join(folder, name+tape.MarksSuffix))
			must(t, err)
			want, err := tape.DecodeMarks(saved)
			must(t, err)
			test(t, packed, want)
		})
	}
}

// heavy tapes reach the large limits. They are played only once, and not with -short.
func heavy(t *testing.T) bool { return strings.Contains(t.Name(), "/heavy/") }

// difference describes the first epoch that the release played otherwise, or returns "".
func difference(got, want []tape.Mark) (model.Epoch, string) {
	for i := range min(len(got), len(want)) {
		if got[i].Epoch != want[i].Epoch || got[i].Records != want[i].Records {
			return min(got[i].Epoch, want[i].Epoch), "records or decisions"
		} else if got[i].State != want[i].State {
			return got[i].Epoch, "a checkpoint (its bytes, or the fuel or memory in it)"
		}
	}
	if len(got) != len(want) {
		return append(got, want...)[len(got)+len(want)-1].Epoch, "the number of epochs with records"
	}
	return 0, ""
}

func wantMarks(t *testing.T, packed []byte, manner tape.Manner, want []tape.Mark) {
	t.Helper()
	got, err := tape.Play(packed, manner)
	must(t, err)
	if epoch, what := difference(got, want); what != "" {
		t.Fatalf("in epoch %d, this build differs from the release in %s; see this package's comment", epoch, what)
	}
}

func TestCorpus(t *testing.T) {
	eachTape(t, func(t *testing.T, packed []byte, want []tape.Mark) {
		if heavy(t) && testing.Short() {
			t.Skip("heavy")
		}
		var manner tape.Manner
		if *showRecords {
			manner.Log = os.Stdout
		}
		if wantMarks(t, packed, manner, want); !heavy(t) && !*showRecords {
			wantMarks(t, packed, tape.Manner{Restored: true, Watched: true, AskGrid: askEverything}, want)
		}
	})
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

func TestAChangedTapeIsCaught(t *testing.T) {
	eachTape(t, func(t *testing.T, packed []byte, want []tape.Mark) {
		if !strings.HasSuffix(t.Name(), "/grid/calendar") {
			return
		}
		got, err := tape.Play(bytes.Replace(packed, []byte("ada"), []byte("adb"), 1), tape.Manner{})
		if _, what := difference(got, want); err != nil || what == "" {
			t.Errorf("no difference was found: %v", err)
		}
	})
}

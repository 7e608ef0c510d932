package cell_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/keep"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

func (l *lane) keep() {
	test, name, _ := strings.Cut(l.t.Name(), "/")
	switch test {
	case "TestScenarios":
		keep.Tape("cell/"+strings.TrimSuffix(name, ".txt"), l.tape, 1000)
	case "TestRecordChaos":
		keep.Tape("cell/chaos"+name, l.tape, 0)
	case "TestRecordPrograms":
		keep.Tape(name, l.tape, 100)
	case "TestRecordLaterRules":
		keep.Tape("cell/"+strings.ReplaceAll(name, "/", "-"), l.tape, 12)
	case "TestAFloodIsRejectedAndTheJobLives":
		keep.Tape("cell/flood", l.tape, 0)
	}
}

func TestRecordChaos(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runChaos(t, seed) })
	}
}

var (
	specLine   = regexp.MustCompile(`(?m)^# spec: (.*)`)
	epochsLine = regexp.MustCompile(`(?m)^# epochs: (\d+) of (.*)`)
)

// sweeper is the main of a program that has a function cases() and none of its own. It runs each
// case in a process that is restarted when it fails, so that errors are recorded like results.
const sweeper = `
def sweep():
    while True:
        m = recv()
        emit("case", repr(case(m.value)))

def main(args):
    worker = spawn(sweep, supervisor = supervisor(restarts = 1000, within = 0.001))
    for i, c in enumerate(cases()):
        send(worker, c)
        if i % 900 == 899:
            sleep(0)
    while True:
        recv()
`

// TestRecordPrograms runs each file in $PROGRAMS as a job, for as many epochs as it says and has work. Then it cancels the job.
func TestRecordPrograms(t *testing.T) {
	folder := os.DirFS(os.Getenv("PROGRAMS"))
	files, err := fs.Glob(folder, "*/*.star")
	must(t, err)
	for _, file := range files {
		t.Run(strings.TrimSuffix(file, path.Ext(file)), func(t *testing.T) {
			t.Parallel()
			text, err := fs.ReadFile(folder, file)
			must(t, err)
			source, spec, epochs, length := string(text), new(reprisev1.JobSpec), 100, 100*time.Millisecond
			if model.Semantics >= 2 {
				source = strings.ReplaceAll(source, "# since 2: ", "")
			}
			if strings.Contains(source, "def cases():") {
				source += sweeper
			}
			if line := specLine.FindStringSubmatch(source); line != nil {
				must(t, prototext.Unmarshal([]byte(line[1]), spec))
			}
			if line := epochsLine.FindStringSubmatch(source); line != nil {
				epochs, _ = strconv.Atoi(line[1])
				length, err = time.ParseDuration(line[2])
				must(t, err)
			}
			l := newLane(t)
			all := func(d *journalpb.Decision) {
				for part := range max(int(spec.Parts), 1) {
					l.decide(cellOf(1, part), d)
				}
			}
			l.mark(0)
			all(startOf(t, source, spec, &journalpb.Link{Name: "self", Job: 1, Parts: max(spec.Parts, 1), Lanes: 1},
				&journalpb.Link{Name: "absent", Job: 2, Parts: model.MaxParts, Lanes: 1}))
			for l.end(); epochs > 0 && (l.set.Wake() != 0 || len(l.crossings) > 0); l.end() {
				epochs--
				sent := l.crossings
				l.crossings = nil
				if len(sent) > 0 {
					l.mark(length)
				} else {
					l.mark(max(length, time.Duration(l.set.Wake()-l.now)))
				}
				for _, in := range sent {
					if in.Cell != model.Grid {
						l.push(in)
					}
				}
			}
			if strings.HasSuffix(source, sweeper) && (len(l.set.Cells()) < max(int(spec.Parts), 1) || l.set.Wake() != 0) {
				t.Error("the job did not get through its cases")
			}
			l.mark(length)
			all(&journalpb.Decision{Kind: &journalpb.Decision_Stop{Stop: reprisev1.JobState_JOB_STATE_CANCELLED}})
		})
	}
}

// TestRecordWholeJournals keeps every lane of journals in which the grid, cells and agents answer each other.
func TestRecordWholeJournals(t *testing.T) {
	for seed := range uint64(3) {
		j := journaltest.New(seed, 2)
		j.CheckpointEvery, j.ResultsPerEpoch = 20, 1
		w := &journaltest.Workload{Slots: 12, Devices: 2, Hops: 2, Work: 100, Churn: 0.1}
		must(t, w.Start(j))
		for _, event := range []func(){
			func() { j.Fail("b/0") }, func() { j.Fail("a/0", "a/1") }, func() { j.Restore("b/0") }, func() { w.Crash(4) },
			func() { j.Restore("a/0", "a/1") }, func() { j.StartAgent("c", reprisev1.Domain_DOMAIN_QUANTUM, 1) }, func() { w.Crash(0) }, func() {},
		} {
			must(t, w.Run(20))
			event()
		}
		keep.Journal(fmt.Sprint("journal/seed", seed), j, 0)
	}
}

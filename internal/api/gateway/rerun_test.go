package gateway

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

func TestAnUntrustedJobsListEndsWithThatAndNothingRunsOnItsOutcomes(t *testing.T) {
	const source = "def main(args):\n    return 6\n"
	journal := journaltest.New(1, 1)
	journal.Run(2)
	id := must(journal.Submit("ada", source, nil))
	journal.Run(10)
	job := proto.CloneOf(journal.Jobs[id])
	job.Mismatch = &reprisev1.Mismatch{Fault: 9, Epoch: 4}
	r := new(recorder)
	if err := r.Record(t.Context(), journal, job, nil); err != nil {
		t.Fatal(err)
	}
	pages := 0
	listed := r.list(func(*reprisev1.ListCommandsResponse) error { pages++; return nil })
	_, ran := r.Run(t.Context(), rerun.Program{Filename: "main.star", Source: source})
	for _, err := range []error{listed, replayError(ran)} {
		if pages != 1 || connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "is untrusted: by fault 9") {
			t.Errorf("after %d pages: %v", pages, err)
		}
	}
}

func TestACommandThatNoMessageHoldsIsRefusedWithAdvice(t *testing.T) {
	shot := []*reprisev1.Payload{{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 1<<20)}}}
	if _, err := sendable(&reprisev1.Command{Streamed: slices.Repeat(shot, 3999)}); err != nil {
		t.Error(err)
	}
	_, err := sendable(&reprisev1.Command{Streamed: slices.Repeat(shot, 4096)})
	if err = replayError(err); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "reprise export") {
		t.Error(err)
	}
}

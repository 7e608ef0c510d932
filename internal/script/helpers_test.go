package script

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestAScriptComputesAStepWhoseHelpersFileIsOutOfReach(t *testing.T) {
	var shown strings.Builder
	o := Options{Stdout: &shown, Note: func(text string) { shown.WriteString(text) }}
	s := &helpers{host: newHost(&record.Record{Manifest: &record.Manifest{Format: record.Version}}, newBatches(), o, func([]record.Line) {})}
	step := record.Entry{Op: record.OpStep, Place: record.Place{Strand: "main" + mapMark}, Answer: "{}", File: &record.File{SHA256: "00"}}
	h := &helper{job: 7, started: make(chan struct{}), work: &work{
		Record: &record.Record{Fetch: func(context.Context, string, io.Writer) error {
			return connect.NewError(connect.CodeFailedPrecondition, errors.New("the archive is down"))
		}},
		steps: map[record.Place]*record.Entry{step.Place: &step},
		lines: indexLines([]record.Line{{Place: record.Place{Strand: "call"}, Stream: record.Stdout, Text: "its line\n"}}),
	}}
	close(h.started)
	s.byShare.Store(step.Strand, h)
	answer, err := s.bring(t.Context(), &request{Entry: step, Name: "call", Takes: true})
	if text := shown.String(); answer != nil || err != nil || !strings.Contains(text, "the archive is down") || strings.Contains(text, "its line") {
		t.Fatalf("it answers %q and %v, and shows %q", answer, err, text)
	}
}

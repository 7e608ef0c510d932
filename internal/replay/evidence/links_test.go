package evidence

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

func TestEachLinkIsCheckedAgainstBothReplays(t *testing.T) {
	const source = "def main(args):\n    return 1 + sum(args.get('results', []))\n"
	for _, c := range []struct{ given, shown, want string }{
		{"1", "1", "<nil>"},
		{"5", "5", "job 2 took a result that job 1 did not return"},
		{"5", "1", "not those that the job ran with"},
	} {
		journal := journaltest.New(1, 1)
		program, hash, err := cell.Compile("job.star", []byte(source))
		if err != nil {
			t.Fatal(err)
		}
		submit := func(after []uint64, plan *journalpb.Plan) {
			journal.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
				Owner: "ada", Spec: &reprisev1.JobSpec{After: after}, Program: program, ProgramHash: hash, Plan: plan,
			}}})
			journal.Run(30)
		}
		submit(nil, nil)
		submit([]uint64{1}, &journalpb.Plan{Given: []*journalpb.Given{{Results: c.given, Sources: "1"}}})
		submit([]uint64{2}, &journalpb.Plan{Given: []*journalpb.Given{{}}})
		var file bytes.Buffer
		if err := WriteLinked(t.Context(), &file, journal, journal.Jobs[3], signer, func(id uint64) (*reprisev1.Job, Files, error) {
			job := proto.CloneOf(journal.Jobs[model.JobID(id)])
			job.Spec.ArgsJson = strings.Replace(job.Spec.ArgsJson, c.given, c.shown, 1)
			return job, func(model.Epoch, func(string) (io.Writer, error)) error { return nil }, nil
		}); err != nil {
			t.Fatal(err)
		}
		verdict, err := Verify(t.Context(), bytes.NewReader(file.Bytes()), int64(file.Len()), trusted, nil)
		if !strings.Contains(fmt.Sprint(err), c.want) || err == nil && (verdict.Earlier != 2 || verdict.Job.Result.GetJson() != "3") {
			t.Errorf("given %s and shown %s: %+v, %v", c.given, c.shown, verdict, err)
		}
	}
}

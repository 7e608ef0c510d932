package golden

import (
	"context"
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/history/records"
)

// The fixture has every kind of cause, on both sides of checkpoints.
func TestDebuggerExplainsEveryRecord(t *testing.T) {
	f := open(t, released)
	reader, roots, stopped := records.New(f.source), map[string]int{}, map[string]bool{}
	lookup := func(ctx context.Context, id uint64) (*reprisev1.Job, error) {
		answer, err := f.source.Catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}}, f.Through)
		must(t, err)
		return answer.Jobs[0], nil
	}
	for _, saved := range f.Jobs {
		job, err := lookup(t.Context(), saved.ID)
		must(t, err)
		session := debugger.NewSession(f.source, reader, lookup)
		var blocks []*reprisev1.Block
		must(t, reader.Stream(t.Context(), records.Query{Request: &reprisev1.LogsRequest{Job: job.Id}, Job: job}, func(r *reprisev1.LogsResponse) error {
			blocks = append(blocks, r.Blocks...)
			return nil
		}))
		for _, block := range blocks {
			for i, r := range block.Records {
				index := new(uint32(i))
				why, err := session.Why(t.Context(), job, &reprisev1.WhyRequest{Part: &block.Part, Epoch: block.Epoch, Index: index})
				if err != nil || why.Root != "input" || len(why.Steps) < 2 || why.Steps[0].Record.String() != r.String() {
					t.Fatalf("job %d part %d epoch %d record %d (%v): %v, %v", job.Id, block.Part, block.Epoch, i, r, why, err)
				}
				for j, step := range why.Steps[1:] {
					if step.Epoch > why.Steps[j].Epoch || step.Text == "" {
						t.Fatalf("step %d lies after its effect: %v", j+1, why)
					}
				}
				roots[why.Steps[len(why.Steps)-1].Kind]++

				if kind := fmt.Sprint(job.Id, why.Steps[0].Kind); !stopped[kind] {
					stopped[kind] = true
					_, err := session.Inspect(t.Context(), job, &reprisev1.InspectRequest{Part: &block.Part, Epoch: block.Epoch, Index: index})
					must(t, err)
				}
			}
		}
	}
	t.Log(roots)
	for _, kind := range []string{"submission", "client", "result", "fault", "cancel", "finish"} {
		if roots[kind] == 0 {
			t.Errorf("no chain ends at a %s: %v", kind, roots)
		}
	}
}

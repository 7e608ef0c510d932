package trials

import (
	"context"
	"fmt"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// halfEnded has a part that ends at once, and one that waits.
const halfEnded = "def main(args):\n    if part() == 0:\n        recv(kind = 'finish')\n"

// OfferResults offers an input as the first of a new incarnation of some agent, and returns the journal's answer.
type OfferResults func(context.Context, model.Input) error

// ForeignResults has an agent that gave a job no window offer results to a running part, an ended one, and the ended job.
func ForeignResults(ctx context.Context, recorder *trace.Recorder, api *client.Client, offer OfferResults) {
	ctx, cancel := context.WithTimeout(ctx, load.Patience)
	defer cancel()
	job, err := api.Submit(ctx, &reprisev1.SubmitRequest{Source: halfEnded, Spec: &reprisev1.JobSpec{Parts: 2}})
	if !recorder.Must(trace.Access, "submitting a job for foreign results", err) {
		return
	}
	try := func(part int, what string) {
		err := offer(ctx, model.Input{
			Kind: model.KindResults, Cell: model.CellOf(model.JobID(job.Id), part, int(job.Lanes)),
			Epoch: model.Epoch(job.StartEpoch), Body: (&model.Item{Reservation: 1}).Append(nil),
		})
		got := fmt.Sprint("answered with ", err)
		if strings.Contains(got, "never had a window") {
			got = "refused"
		}
		recorder.Try(trace.Access, "another provider's results for "+what, "refused", got)
	}
	try(0, "a running part")
	try(1, "an ended part")
	if _, err := finish(ctx, api, job.Id); !recorder.Must(trace.Recovery, "finishing the job of the foreign results", err) {
		return
	}
	try(0, "an ended job")
	rejections := 0
	err = api.Logs(ctx, &reprisev1.LogsRequest{Job: job.Id, Kinds: []string{"rejection"}}, func(response *reprisev1.LogsResponse) error {
		rejections += len(response.Blocks)
		return nil
	})
	recorder.Try(trace.Access, "the rejections that a foreign agent left in a log", "0 <nil>", fmt.Sprint(rejections, " ", err))
}

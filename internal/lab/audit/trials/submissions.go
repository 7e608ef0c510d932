package trials

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// booker returns why it got no window.
const booker = "def main(args):\n    return book('quantum', 1).error\n"

// trySubmitting has a member of a project without time book some, and then use the request id again.
func (r researcher) trySubmitting(ctx context.Context, recorder *trace.Recorder, operator *client.Client) {
	quota := &reprisev1.Quota{Project: newName("project"), Members: []string{r.name}, Allowance: durationpb.New(time.Millisecond)}
	if !recorder.Must(trace.Access, "setting a quota", call(ctx, operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota})) {
		return
	}
	submit := func(args string) (*reprisev1.Job, error) {
		return r.Submit(ctx, &reprisev1.SubmitRequest{RequestId: "once", Source: booker, Spec: &reprisev1.JobSpec{ArgsJson: args}})
	}
	job, err := submit(`{"n": 1}`)
	if err == nil {
		job, err = r.Wait(ctx, job.Id)
	}
	if recorder.Must(trace.Access, "booking without a project", err) {
		recorder.Try(trace.Access, "a member books past the project's quota", `"quota"`, job.Result.GetJson())
		again, err := submit(`{"n": 1}`)
		recorder.Try(trace.Access, "a submission is repeated", fmt.Sprint(job.Id, " <nil>"), fmt.Sprint(again.GetId(), " ", err))
		_, err = submit(`{"n": 5}`)
		recorder.Try(trace.Access, "a request id is used for other arguments", connect.CodeAlreadyExists, codeOf(err))
	}
	recorder.Must(trace.Access, "removing a quota", call(ctx, operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota, Remove: true}))
}

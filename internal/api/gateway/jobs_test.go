package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// finished returns the result of a job once it has drained.
func finished(t testing.TB, c *client.Client, job uint64) string {
	must(c.Finish(t.Context(), job))
	return must(c.Wait(t.Context(), job)).Result.GetJson()
}

func TestJobFromSubmissionToReplay(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	ada, _ := c.researcher("ada")
	job := submit(t, ada, "\uFEFF"+strings.ReplaceAll(echoProgram, "\n", "\r\n"))

	replies := make(chan *reprisev1.Reply, 100)
	session := must(ada.OpenSession(ctx, func(r *reprisev1.Reply) { replies <- r }))
	defer session.Close()
	for i := range 10 {
		if err := session.Send(ctx, client.Message{Job: job.Id, Tag: int64(i), WantReply: true, Payload: jsonPayload(fmt.Sprint(i))}); err != nil {
			t.Fatal(err)
		}
		if reply := <-replies; reply.Tag != int64(i) || reply.Payload.GetJson() != fmt.Sprint(i) {
			t.Fatalf("reply %d is %v", i, reply)
		}
	}
	if result := finished(t, ada, job.Id); result != "10" {
		t.Errorf("result %q", result)
	}

	deliveries := 0
	err := ada.Logs(ctx, &reprisev1.LogsRequest{Job: job.Id, Kinds: []string{"delivery"}}, func(r *reprisev1.LogsResponse) error {
		for _, block := range r.Blocks {
			deliveries += len(block.Records)
		}
		return nil
	})
	if err != nil || deliveries != 11 {
		t.Errorf("%d deliveries, %v", deliveries, err)
	}
	if verdict := must(ada.ReplayJob(ctx, job.Id, nil)); verdict.EpochsVerified == 0 || len(verdict.Divergences) > 0 {
		t.Errorf("verdict %v", verdict)
	}

	// A watcher that resumes from before the job hears of its end, however little its node has kept.
	errSeen := errors.New("seen")
	err = ada.WatchJobs(ctx, 1, func(r *reprisev1.WatchJobsResponse) error {
		if slices.ContainsFunc(r.Jobs, final) {
			return errSeen
		}
		return nil
	})
	if !errors.Is(err, errSeen) {
		t.Error(err)
	}
}

func TestRetriesAtEveryNodeTakeEffectOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	req := &reprisev1.SubmitRequest{RequestId: "once", Source: echoProgram}
	for _, endpoint := range append(c.endpoints, c.endpoints[0]) {
		node := c.client(c.token, endpoint)
		job := call(t, node, client.API.Submit, req).Job
		call(t, node, client.API.Send, message(job.Id, 1))
	}
	jobs := call(t, c.operator, client.API.ListJobs, &reprisev1.ListJobsRequest{}).Jobs
	if len(jobs) != 1 {
		t.Fatalf("jobs %v", jobs)
	}
	refused(t, connect.CodeAborted, c.operator.RetryingFor(3*time.Second), client.API.Send, message(jobs[0].Id, 3))
	if result := finished(t, c.operator, jobs[0].Id); result != "1" {
		t.Errorf("%s messages arrived", result)
	}
	refused(t, connect.CodeAlreadyExists, c.operator, client.API.Submit, &reprisev1.SubmitRequest{RequestId: "once", Source: "def main(args): pass"})
}

func TestProgramThatTheGridLacksIsSentAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	must(c.gateways[0].programs.compile(t.Context(), rules.Latest(), "main.star", echoProgram)).admitted.Store(new(time.Now()))
	if job := submit(t, c.client(c.token, c.endpoints[0]), echoProgram); job.State != reprisev1.JobState_JOB_STATE_RUNNING {
		t.Fatal(job)
	}
	if jobs := call(t, c.operator, client.API.ListJobs, &reprisev1.ListJobsRequest{}).Jobs; len(jobs) != 1 {
		t.Errorf("one request is these jobs: %v", jobs)
	}
}

func TestBadRequestsNameTheCause(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	job := submit(t, c.operator, echoProgram).Id
	mentions := func(text, want string) {
		t.Helper()
		if !strings.Contains(text, want) {
			t.Errorf("%s does not mention %q", text, want)
		}
	}
	withSpec := func(spec *reprisev1.JobSpec) *reprisev1.SubmitRequest {
		return &reprisev1.SubmitRequest{Source: echoProgram, Spec: spec}
	}
	for want, req := range map[string]*reprisev1.SubmitRequest{
		"größe.star:2:12":      {Filename: "größe.star", Source: "def main(args):\n    return nowhere\n"},
		"has no main":          {Source: "x = 1"},
		"1048576":              {Source: strings.Repeat("1+", 1<<20)},
		"parts is 257":         withSpec(&reprisev1.JobSpec{Parts: 257}),
		"JSON object":          withSpec(&reprisev1.JobSpec{ArgsJson: "[1]"}),
		"is not JSON":          withSpec(&reprisev1.JobSpec{ArgsJson: "{a}"}),
		"-9223372036854775809": withSpec(&reprisev1.JobSpec{ArgsJson: `{"a": ["99999999999999999999", 99999999999999999999.0, -9223372036854775809]}`}),
		"not UTF-8":            withSpec(&reprisev1.JobSpec{Group: "\xe9"}),
		"one line":             withSpec(&reprisev1.JobSpec{Name: "a\x1b[2J"}),
		"on_fault 9":           withSpec(&reprisev1.JobSpec{OnFault: 9}),
	} {
		mentions(refused(t, connect.CodeInvalidArgument, c.operator, client.API.Submit, req), want)
	}
	for want, spoil := range map[string]func(*reprisev1.SendRequest){
		"session is missing": func(r *reprisev1.SendRequest) { r.Session = "" },
		"after_epoch":        func(r *reprisev1.SendRequest) { r.AfterEpoch = 1 << 40 },
		"no part 1":          func(r *reprisev1.SendRequest) { r.Messages[0].Part = 1 },
		"count seq from 1":   func(r *reprisev1.SendRequest) { r.Messages[0].Seq = 0 },
		"is not JSON":        func(r *reprisev1.SendRequest) { r.Messages[0].Payload = jsonPayload("{") },
		"as a string":        func(r *reprisev1.SendRequest) { r.Messages[0].Payload = jsonPayload("18446744073709551557") },
		"limit is 4194304":   func(r *reprisev1.SendRequest) { r.Messages[0].Payload = jsonPayload(strings.Repeat("1", 5<<20)) },
	} {
		req := message(job, 1)
		spoil(req)
		mentions(refused(t, connect.CodeInvalidArgument, c.operator, client.API.Send, req), want)
	}
	refused(t, connect.CodeResourceExhausted, c.operator, client.API.Submit, &reprisev1.SubmitRequest{Source: strings.Repeat("#", MaxRequestBytes)})
	refused(t, connect.CodeNotFound, c.operator, client.API.GetJob, &reprisev1.GetJobRequest{Job: 99})
}

func TestPlainJSONAndGRPC(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	post := func(body string) string {
		response := must(c.operator.HTTP().Post(c.endpoints[0]+reprisev1connect.RepriseServiceSubmitProcedure, "application/json", strings.NewReader(body)))
		defer response.Body.Close()
		return http.StatusText(response.StatusCode) + string(must(io.ReadAll(response.Body)))
	}
	if got := post("\uFEFF" + `{"source": "def main(args): return 42"}`); !strings.HasPrefix(got, "OK") {
		t.Fatal(got)
	}
	if got := post(`{"sauce": ""}`); !strings.HasPrefix(got, "Bad Request") || !strings.Contains(got, "sauce") {
		t.Error(got)
	}
	grpc := reprisev1connect.NewRepriseServiceClient(c.operator.HTTP(), c.endpoints[1], connect.WithGRPC())
	job := must(grpc.GetJob(t.Context(), connect.NewRequest(&reprisev1.GetJobRequest{Job: 1, WaitMs: 60_000}))).Msg.Job
	if job.Result.GetJson() != "42" {
		t.Error(job)
	}
}

func TestNodeCutOffRefusesWhileOthersServe(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	job := submit(t, c.operator, echoProgram).Id
	alone := reprisev1connect.NewRepriseServiceClient(c.operator.HTTP(), c.endpoints[0])
	watch := must(alone.WatchJobs(ctx, connect.NewRequest(&reprisev1.WatchJobsRequest{})))
	defer watch.Close()
	watch.Receive()
	c.isolated.Store(c.topology.Nodes[0].Id)

	_, sendErr := alone.Send(ctx, connect.NewRequest(message(job, 1)))
	_, submitErr := alone.Submit(ctx, connect.NewRequest(&reprisev1.SubmitRequest{Source: echoProgram}))
	_, getErr := alone.GetJob(ctx, connect.NewRequest(&reprisev1.GetJobRequest{Job: job}))
	for watch.Receive() {
	}
	for _, err := range []error{sendErr, submitErr, getErr, watch.Err()} {
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "another node") {
			t.Errorf("the isolated node said %v", err)
		}
	}
	if status := must(alone.GetCluster(ctx, connect.NewRequest(&reprisev1.GetClusterRequest{}))).Msg; len(status.Problems) == 0 {
		t.Errorf("the isolated node sees no problem: %v", status)
	}
	call(t, c.operator, client.API.Send, message(job, 1))

	c.isolated.Store(0)
	healed := c.client(c.token, c.endpoints[0])
	if result := finished(t, healed, job); result != "1" {
		t.Errorf("%s messages arrived", result)
	}
	if jobs := call(t, healed, client.API.ListJobs, &reprisev1.ListJobsRequest{}).Jobs; len(jobs) != 1 {
		t.Errorf("the refused submission was sent later: %v", jobs)
	}
}

func TestQuotasMaintenanceAndDevices(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, bob := c.operator.As("ada"), c.operator.As("bob")
	quota := &reprisev1.Quota{Project: "ada", Allowance: durationpb.New(time.Minute)}
	call(t, c.operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota})
	// The first window is far off, since an open one is refunded for as long as its agent lacks news.
	job := submit(t, ada, "def main(args):\n    book('quantum', 50.0, at = now() + 3600)\n    recv()\n    book('quantum', 50.0)\n    sleep(100.0)\n").Id
	reservations := func(viewer *client.Client) []*reprisev1.Reservation {
		return call(t, viewer, client.API.ListReservations, &reprisev1.ListReservationsRequest{}).Reservations
	}
	eventually(t, "the booking", func() bool { return len(reservations(ada)) == 1 })
	if own, other := reservations(ada)[0], reservations(bob)[0]; own.Job != job || other.Job != 0 {
		t.Errorf("its owner sees %v, and another %v", own, other)
	}
	usage := func(viewer *client.Client) []*reprisev1.Usage {
		return call(t, viewer, client.API.ListUsage, &reprisev1.ListUsageRequest{}).Usage
	}
	if used := usage(ada); len(used) != 1 || used[0].Used.AsDuration() != 50*time.Second || len(usage(bob)) != 0 {
		t.Errorf("usage %v", used)
	}
	call(t, c.operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota, Remove: true})
	if used := usage(ada); len(used) != 0 {
		t.Errorf("usage after the removal: %v", used)
	}

	tomorrow := time.Now().Add(24 * time.Hour)
	window := &reprisev1.SetMaintenanceRequest{RequestId: "m", Device: "alpha", Start: timestamppb.New(tomorrow), End: timestamppb.New(tomorrow.Add(time.Hour))}
	call(t, c.operator, client.API.SetMaintenance, window)
	planned := len(reservations(bob))
	call(t, c.operator, client.API.SetMaintenance, &reprisev1.SetMaintenanceRequest{RequestId: "m", Device: "alpha"})
	if left := len(reservations(bob)); planned != 2 || left != 1 {
		t.Errorf("%d windows with maintenance, and %d without", planned, left)
	}

	call(t, ada, client.API.Send, message(job, 1))
	eventually(t, "the open window", func() bool { return len(reservations(ada)) == 2 })
	refused(t, connect.CodeNotFound, c.operator, client.API.ControlDevice, &reprisev1.ControlDeviceRequest{Target: "beta", Action: "fail"})
	call(t, c.operator, client.API.ControlDevice, &reprisev1.ControlDeviceRequest{Target: "alpha", Action: "fail"})
	faults := func(viewer *client.Client) int {
		return len(call(t, viewer, client.API.ListFaults, &reprisev1.ListFaultsRequest{}).Faults)
	}
	eventually(t, "the fault", func() bool { return faults(ada) > 0 })
	if faults(bob) != 0 {
		t.Error("a researcher outside its scope sees the fault")
	}
	if call(t, c.operator, client.API.Checkpoint, &reprisev1.CheckpointRequest{}).Epoch == 0 {
		t.Error("no checkpoint")
	}
}

// BenchmarkSubmit keeps 2,000 submissions open. Run it with -benchtime 50000x.
func BenchmarkSubmit(b *testing.B) {
	c := startCluster(b)
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(2000)
	b.ResetTimer()
	for i := range b.N {
		group.Go(func() error {
			_, err := c.operator.As(fmt.Sprint("user-", i%5)).Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
}

// BenchmarkSend spreads one session's messages over 100 jobs.
func BenchmarkSend(b *testing.B) {
	c := startCluster(b)
	var jobs []uint64
	for range 100 {
		jobs = append(jobs, submit(b, c.operator, echoProgram).Id)
	}
	session := must(c.operator.OpenSession(b.Context(), nil))
	defer session.Close()
	var open sync.WaitGroup
	saved := func(err error) {
		if open.Done(); err != nil {
			b.Error(err)
		}
	}
	payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 64)}}
	b.ResetTimer()
	for i := range b.N {
		open.Add(1)
		if err := session.Post(client.Message{Job: jobs[i%len(jobs)], Payload: payload}, saved); err != nil {
			b.Fatal(err)
		}
	}
	open.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
}

package debugger_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// user is one caller of a real cluster.
type user struct {
	*client.Client
	t *testing.T
}

// start returns an operator of a new cluster. It takes checkpoints often, so that chains cross them.
func start(t *testing.T, providers ...string) user {
	c := nodetest.New(t, local.Shape{Providers: providers, CheckpointEvery: 150 * time.Millisecond})
	c.Start(c.Nodes()...)
	historytest.Eventually(t, "the devices to register", func() bool {
		list, err := client.Call(t.Context(), c.Client, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		return err == nil && len(list.Devices) == 3*len(providers)
	})
	return user{c.Client, t}
}

func (u user) as(name string) user { return user{u.As(name), u.t} }

func (u user) must(err error) {
	u.t.Helper()
	if err != nil {
		u.t.Fatal(err)
	}
}

func (u user) submit(source string, spec *reprisev1.JobSpec) uint64 {
	u.t.Helper()
	job, err := u.Submit(u.t.Context(), &reprisev1.SubmitRequest{Filename: "job.star", Source: source, Spec: spec})
	u.must(err)
	return job.Id
}

func (u user) wait(id uint64) *reprisev1.Job {
	u.t.Helper()
	job, err := u.Wait(u.t.Context(), id)
	u.must(err)
	return job
}

func (u user) run(source string, spec *reprisev1.JobSpec) uint64 {
	u.t.Helper()
	return u.wait(u.submit(source, spec)).Id
}

func (u user) send(job uint64, tag int64, json string) {
	u.t.Helper()
	session, err := u.OpenSession(u.t.Context(), func(*reprisev1.Reply) {})
	u.must(err)
	defer session.Close()
	u.must(session.Send(u.t.Context(), client.Message{Job: job, Tag: tag, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: json}}}))
}

// await returns the explanation of a record, once there is one.
func (u user) await(request *reprisev1.WhyRequest) (e *reprisev1.Explanation) {
	u.t.Helper()
	historytest.Eventually(u.t, "a matching record", func() bool {
		var err error
		if e, err = u.Why(u.t.Context(), request, nil); connect.CodeOf(err) == connect.CodeNotFound {
			return false
		}
		u.must(err)
		return true
	})
	return e
}

// wantChain wants exactly those steps, each given as its kind and a piece of its text.
func (u user) wantChain(e *reprisev1.Explanation, root string, steps ...string) {
	u.t.Helper()
	same, got := e.Root == root && len(e.Steps) == len(steps), ""
	for i, step := range e.Steps {
		got += fmt.Sprintf("%s: %s\n", step.Kind, step.Text)
		if same {
			kind, text, _ := strings.Cut(steps[i], ": ")
			same = step.Kind == kind && strings.Contains(step.Text, text) && step.Time != nil
		}
	}
	if !same {
		u.t.Errorf("got a chain to %q:\n%swant one to %q:\n%s", e.Root, got, root, strings.Join(steps, "\n"))
	}
}

func (u user) wantError(err error, code connect.Code, text string) {
	u.t.Helper()
	if connect.CodeOf(err) != code || !strings.Contains(err.Error(), text) {
		u.t.Errorf("got error %v, want %v with %q", err, code, text)
	}
}

func about(place *reprisev1.Place) *reprisev1.WhyRequest {
	return &reprisev1.WhyRequest{Job: place.Job, Part: &place.Part, Epoch: place.Epoch, Index: &place.Index}
}
